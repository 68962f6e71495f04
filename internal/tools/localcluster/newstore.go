package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/loxbridge/ringcache/internal/ring"
)

// usesOwnEmulator reports whether the cluster has an emulator, and Options.WorkerArguments name no other store.
func (c *Cluster) usesOwnEmulator() bool {
	namesStore := func(argument string) bool { return strings.HasPrefix(argument, "--store-endpoint") }
	return c.Emulator != nil && !slices.ContainsFunc(c.options.WorkerArguments, namesStore)
}

// writeNewStoreFile tells worker that the store has had no ring, if Start has created the store and has not returned yet.
// Until then only the workers have the store's new secret, so nobody can have deleted or restored the ring document.
// Otherwise it removes the file, which an interrupted start can have left.
func (c *Cluster) writeNewStoreFile(worker *Worker) error {
	path := filepath.Join(worker.DataDirectory, ring.NewStoreFileName)
	if c.isStoreNew {
		return errors.Join(os.MkdirAll(worker.DataDirectory, 0o700), os.WriteFile(path, []byte(strconv.Itoa(os.Getpid())), 0o600))
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// removeNewStoreFiles precedes the publication of the store's secret.
func (c *Cluster) removeNewStoreFiles() (err error) {
	c.isStoreNew = false
	for _, worker := range c.Workers {
		err = errors.Join(err, c.writeNewStoreFile(worker))
	}
	return err
}
