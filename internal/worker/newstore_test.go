package worker

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/loxbridge/ringcache/internal/ring"
)

func TestNewStoreFileCountsOnceAndOnlyFromTheParentProcess(t *testing.T) {
	for content, expected := range map[string]bool{strconv.Itoa(os.Getppid()): true, strconv.Itoa(os.Getpid()): false, "": false} {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, ring.NewStoreFileName), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		isStoreNew := findNewStoreProof(directory)
		if actual := isStoreNew != nil && isStoreNew() && !isStoreNew(); actual != expected {
			t.Errorf("a file with %q counts once: %t, expected %t", content, actual, expected)
		}
	}
}
