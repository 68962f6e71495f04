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
	// earlyListingDelay is how long a stat takes before it is assumed to wait for the store.
	earlyListingDelay = time.Millisecond
	// maxStrictListingWait keeps the directories that the cache holds available in a store outage.
	maxStrictListingWait = time.Second
	// listingHedgeDelay keeps one slow listing from holding up the creates of a directory.
	listingHedgeDelay = 60 * time.Millisecond
)

// A name is absent only if its stat, the cache's listing under it and a probe of the store all find nothing. Each can take a
// store request, while the kernel locks the directory of a new file. So in a directory with recent misses, one strict listing
// replaces the last two, and runs beside the stat.

// missCredits has the credits of directories for such listings, by the hash of their path. Stats of existing files can use
// up only the first kind.
type missCredits struct{ besideStat, afterStat creditTable }

func (c *missCredits) recordMiss(directory object.Path) {
	c.besideStat.addReward(directory.Hash())
	c.afterStat.addReward(directory.Hash())
}

// absenceCheck is the strict listing under one name.
type absenceCheck struct {
	start, hedge func()
	// isEmpty receives false after an error too.
	isEmpty chan bool
	timer   *time.Timer
}

// newAbsenceCheck precedes the stat of the name of directory. It returns nil unless a miss is likely.
func (f *fileSystem) newAbsenceCheck(ctx context.Context, directory object.Path) *absenceCheck {
	parentHash := getParent(directory).Hash()
	if !f.missCredits.afterStat.canSpend(parentHash) || f.nodes.findDirectory(directory) != nil {
		return nil
	}
	c := &absenceCheck{isEmpty: make(chan bool, 2)}
	list := func(delimiter string) {
		isUnstored := len(f.paths.listUnstored(directory)) > 0
		hasKey, err := hasListedKey(ctx, f.Client.Strict(), directory, delimiter)
		c.isEmpty <- !isUnstored && !hasKey && err == nil
	}
	c.start = sync.OnceFunc(func() { go list("/") })
	c.hedge = func() { list("") } // With the same delimiter, it would wait for the first listing.
	c.timer = time.AfterFunc(earlyListingDelay, func() {
		if f.missCredits.besideStat.trySpend(parentHash) {
			c.start()
		}
	})
	return c
}

// provesAbsence follows a stat that has found no object.
func (c *absenceCheck) provesAbsence() bool {
	c.start()
	defer time.AfterFunc(listingHedgeDelay, c.hedge).Stop()
	select {
	case isEmpty := <-c.isEmpty:
		return isEmpty
	case <-time.After(maxStrictListingWait):
		return false
	}
}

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
