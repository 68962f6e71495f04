package fuse

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	discoveryRetryDelay = 250 * time.Millisecond
	// earlySearchDelay is how long a stat takes before it is assumed to wait for the store.
	earlySearchDelay = time.Millisecond
)

// A name is absent only if its stat, the cache's listing under it and a probe of the store all find nothing. Each can take a
// store request, while the kernel locks the directory of a new file. So in a directory with recent misses they run concurrently.

// missCredits has the credits of directories, by the hash of their path.
type missCredits struct {
	// search pays for a listing and a probe beside a slow stat, and probe for a probe beside the listing.
	search, probe creditTable
}

func (c *missCredits) recordMiss(directory object.Path) {
	c.search.addReward(directory.Hash())
	c.probe.addReward(directory.Hash())
}

// directorySearch finds out whether a name is a directory. Each of its two requests is made at most once.
type directorySearch struct {
	list, probe func() (exists bool, _ error)
	// cancel ends a probe whose result is not needed.
	cancel context.CancelFunc
}

func (f *fileSystem) newDirectorySearch(ctx context.Context, directory object.Path) directorySearch {
	probeCtx, cancel := context.WithCancel(context.Background())
	return directorySearch{
		list:   sync.OnceValues(func() (bool, error) { return f.hasDirectory(ctx, directory) }),
		probe:  sync.OnceValues(func() (bool, error) { return f.probeDirectory(probeCtx, directory) }),
		cancel: cancel,
	}
}

func (s directorySearch) startProbe() {
	go func() { _, _ = s.probe() }()
}

func (s directorySearch) runBoth() {
	s.startProbe()
	_, _ = s.list()
}

// probeDirectory reports whether the store has a key under directory.
// A LOOKUP does not carry the rest of its path, so any may be part of the first lookup of a file that was written directly.
// Only the store can answer that, so the call waits for it, with a Timeout of its own. A strict mount has already asked.
func (f *fileSystem) probeDirectory(ctx context.Context, directory object.Path) (bool, error) {
	if len(directory.Key()) > object.MaxKeyLength || f.Client.IsStrict() {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	for {
		probe, err := f.Client.ProbePrefix(ctx, directory)
		if !isTransient(err) || clock.Sleep(ctx, discoveryRetryDelay) != nil {
			return err == nil && probe.HasKey, err
		}
	}
}

// discoverDirectory reports whether the store has a key under a directory that the cache lacks, and if so syncs it.
func (f *fileSystem) discoverDirectory(directory object.Path, search directorySearch) (bool, error) {
	exists, err := search.probe()
	if exists {
		ctx, cancel := f.newRequestContext()
		defer cancel()
		err = f.Client.SyncPrefix(ctx, directory)
	}
	return exists, err
}
