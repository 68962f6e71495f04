package fuse

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

const discoveryRetryDelay = 250 * time.Millisecond

// discoverDirectory reports whether the store has a key under a directory that the cache lacks, and if so syncs it.
// A LOOKUP does not carry the rest of its path, so any may be part of the first lookup of a file that was written directly.
// Without an answer from the store, the cached absence stands, which is within the staleness bound.
// A strict mount has already asked the store.
func (f *fileSystem) discoverDirectory(ctx context.Context, directory object.Path) (bool, error) {
	if len(directory.Key()) > object.MaxKeyLength || f.isDiscoverySuspended.Load() || f.Client.IsStrict() {
		return false, nil
	}
	hasKey, isAvailable := f.probeDirectory(directory)
	if hasKey {
		return true, f.Client.SyncPrefix(ctx, directory)
	}
	if !isAvailable && f.isDiscoverySuspended.CompareAndSwap(false, true) {
		go f.resumeDiscovery(directory)
	}
	return false, nil
}

// probeDirectory returns isAvailable false after a timeout or a transient failure. A refusal, as by a worker of an earlier
// release, counts as an answer without a key. The worker bounds the wait for the store, so Timeout covers only a takeover.
func (f *fileSystem) probeDirectory(directory object.Path) (hasKey, isAvailable bool) {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	result, err := f.ProbeStore(ctx, directory)
	if err != nil {
		return false, ctx.Err() == nil && !isTransient(object.ToError(err))
	}
	return result.HasKey, true
}

// resumeDiscovery ends the suspension once a probe of directory is answered in time, or after Timeout, since the failure
// may be limited to that prefix.
func (f *fileSystem) resumeDiscovery(directory object.Path) {
	defer f.isDiscoverySuspended.Store(false)
	for deadline := time.Now().Add(f.Timeout); time.Now().Before(deadline); time.Sleep(discoveryRetryDelay) {
		if _, isAvailable := f.probeDirectory(directory); isAvailable {
			return
		}
	}
}
