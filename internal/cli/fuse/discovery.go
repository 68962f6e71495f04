package fuse

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

const discoveryRetryDelay = 250 * time.Millisecond

// discoverDirectory reports whether the store has a key under a directory that the cache lacks, and if so syncs it.
// A LOOKUP does not carry the rest of its path, so any may be part of the first lookup of a file that was written directly.
// Only the store can answer that, so the call waits for it, with a Timeout of its own. A strict mount has already asked.
func (f *fileSystem) discoverDirectory(directory object.Path) (bool, error) {
	if len(directory.Key()) > object.MaxKeyLength || f.Client.IsStrict() {
		return false, nil
	}
	ctx, cancel := f.newRequestContext()
	defer cancel()
	for {
		probe, err := f.Client.ProbePrefix(ctx, directory)
		if err == nil && probe.HasKey {
			return true, f.Client.SyncPrefix(ctx, directory)
		}
		if !isTransient(err) || clock.Sleep(ctx, discoveryRetryDelay) != nil {
			return false, err
		}
	}
}
