package worker

import (
	"os"
	"path/filepath"
	"strconv"

	"github.com/loxbridge/ringcache/internal/ring"
)

// findNewStoreProof returns membership.Config.IsStoreNew. The function consumes ring.NewStoreFileName, so it is true at most once.
// It is nil without the file, so that the event loop of any other worker never waits for the disk.
func findNewStoreProof(dataDirectory string) func() bool {
	path := filepath.Join(dataDirectory, ring.NewStoreFileName)
	if content, err := os.ReadFile(path); err != nil || string(content) != strconv.Itoa(os.Getppid()) {
		return nil
	}
	return func() bool { return os.Remove(path) == nil }
}
