// Package clustertest starts local clusters in tests.
package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const startTimeout = 2 * time.Minute

// FastStoreArguments make the emulator answer without latency or rate limits.
var FastStoreArguments = emulator.Settings{}.Arguments()

var buildBinary = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(output)))
	// The test cache records the directories that a test opens, so a change to any source file reruns the test.
	for _, directory := range []string{"cmd", "client", "internal"} {
		_ = filepath.WalkDir(filepath.Join(root, directory), func(string, fs.DirEntry, error) error { return nil })
	}
	binary, arguments := filepath.Join(root, "bin", "ringcache-test"), []string{"build", "-buildvcs=false"}
	if IsRaceEnabled() {
		binary, arguments = binary+"-race", append(arguments, "-race")
	}
	if err := os.MkdirAll(filepath.Dir(binary), 0o755); err != nil {
		return "", err
	}
	// Test binaries of several packages run at once. The first builds, and the others find the binary up to date.
	lock, err := os.Open(filepath.Dir(binary))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	command := exec.Command("go", append(arguments, "-o", binary, "./cmd/ringcache")...)
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return binary, nil
})

// IsRaceEnabled reports whether the test, and so every process that it starts, has the race detector.
func IsRaceEnabled() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// BuildBinary returns the path of the ringcache executable. It is built once, with the race detector if the test is.
// With -short, it skips the test instead.
func BuildBinary(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("the test starts ringcache processes")
	}
	binary, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Start acquires a slot and starts a cluster that is killed when the test ends. The defaults are 3 workers with 512 MiB
// of memory and 256 MiB of disk each, free ports and a temporary directory.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	AcquireSlot(t)
	options.Binary = cmp.Or(options.Binary, BuildBinary(t))
	options.WorkerCount = cmp.Or(options.WorkerCount, 3)
	options.DataDirectory = cmp.Or(options.DataDirectory, t.TempDir())
	options.WorkerArguments = append([]string{"--memory-limit=512MiB", "--disk-limit=256MiB"}, options.WorkerArguments...)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cluster.Kill()
		for _, process := range cluster.Processes() {
			checkLog(t, process)
		}
	})
	return cluster
}

// NewProcess returns a client subcommand, such as gateway, that is not yet started and is killed when the test ends.
func NewProcess(t testing.TB, cluster *localcluster.Cluster, name string, arguments ...string) *localcluster.Process {
	process := cluster.NewProcess(name, arguments...)
	process.Environment = append(cluster.Environment(), process.Environment...)
	t.Cleanup(func() {
		process.Kill()
		checkLog(t, process)
	})
	return process
}

// checkLog fails the test if the process reported a data race or crashed, and shows the log of a failed test.
func checkLog(t testing.TB, process *localcluster.Process) {
	log, err := os.ReadFile(process.LogPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Error(err)
	}
	for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
		if index := bytes.Index(log, []byte(marker)); index >= 0 {
			t.Errorf("%s logged:\n%s", process.Name, log[index:min(len(log), index+8192)])
			return
		}
	}
	if t.Failed() {
		t.Logf("the log of %s ends with:\n%s", process.Name, process.ReadLogTail(3000))
	}
}

// NewCommand returns a ringcache subcommand with the cluster's environment.
func NewCommand(t testing.TB, cluster *localcluster.Cluster, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), BuildBinary(t), arguments...)
	command.Env = append(os.Environ(), cluster.Environment()...)
	return command
}

// RunCommand runs a subcommand, fails the test unless it succeeds, and returns its standard output.
func RunCommand(t testing.TB, cluster *localcluster.Cluster, arguments ...string) string {
	t.Helper()
	var errorOutput bytes.Buffer
	command := NewCommand(t, cluster, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("ringcache %q: %v\n%s%s", arguments, err, output, &errorOutput)
	}
	return string(output)
}
