package clustertest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// RequireNoError ends the test if err is not nil.
func RequireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireContains ends the test unless text has each of expected.
func RequireContains(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Fatalf("expected %q in:\n%s", part, text)
		}
	}
}

// WriteTemporaryFile returns the path of a new file with content.
func WriteTemporaryFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// WaitForLog waits until a process has logged text.
func WaitForLog(t *testing.T, process *localcluster.Process, text string) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !strings.Contains(process.ReadLogTail(1<<20), text); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s has not logged %q", process.Name, text)
		}
	}
}

// RunFailingCommand runs a subcommand, fails the test if it succeeds, and returns its combined output.
func RunFailingCommand(t *testing.T, cluster *localcluster.Cluster, arguments ...string) string {
	t.Helper()
	output, err := NewCommand(t, cluster, arguments...).CombinedOutput()
	if err == nil {
		t.Fatalf("ringcache %q succeeded, expected a failure:\n%s", arguments, output)
	}
	return string(output)
}

// ReserveAddress returns a loopback host:port for another program's server, which nothing else takes until the test ends.
func ReserveAddress(t *testing.T) string {
	address, lock, err := localcluster.ReserveAddress()
	RequireNoError(t, err)
	t.Cleanup(func() { _ = lock.Close() })
	return address
}
