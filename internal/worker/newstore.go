package worker

import (
	"os"
	"path/filepath"

	"github.com/loxbridge/ringcache/internal/ring"
)

// findNewStoreProof returns membership.Config.IsStoreNew. The function consumes ring.NewStoreFileName, so it is true at most once.
// It is nil without the file, so that the event loop of any other worker never waits for the disk.
func findNewStoreProof(dataDirectory string) func() bool {
	path := filepath.Join(dataDirectory, ring.NewStoreFileName)
	if _, err := os.Stat(path); err != nil {
		return nil
	}
	return func() bool { return os.Remove(path) == nil }
}
