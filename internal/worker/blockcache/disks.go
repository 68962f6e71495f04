package blockcache

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"
)

// Each disk is a tier of its own, with its own lock, slots and policy, so that one which fails or hangs costs only its
// blocks. A lookup tries the index of every disk, so a block stays where it is when disks are added or removed.

const (
	// Each disk operation in progress takes a thread, and a read takes a buffer.
	maxDiskWriters, maxDiskReaders = 8, 64
	// diskQueueTimeout is how long an operation waits for its turn before it counts as a miss or is left out.
	diskQueueTimeout = time.Second
	// diskReadTimeout is how long a request waits for a read that has started, before it counts as a miss.
	diskReadTimeout = 2 * time.Second
	// diskHangTimeout is the age of an operation at which a walk, or Open, continues without one of several disks.
	diskHangTimeout = 20 * time.Second
)

var errDiskHangs = fmt.Errorf("an operation on the disk has not ended within %v", diskHangTimeout)

type disk struct {
	*tier
	directory        string
	placementSeed    uint64
	writers, readers diskSlots
	delays           delayMeter
	trimMutex        sync.Mutex
	errorLog         rate.Sometimes
}

func (c *Cache) hasDisks() bool { return len(c.disks) > 0 }

// openDisks loads the disks in parallel.
func (c *Cache) openDisks() {
	c.lowestTiers = nil
	for _, directory := range c.config.Directories {
		d := &disk{
			tier:      newTier(&diskMedium{directory: directory}, c.config.DiskLimit, getDiskSegmentCapacity(c.config.DiskLimit), maxRecordSize),
			directory: directory, placementSeed: xxhash.Sum64String(directory), errorLog: rate.Sometimes{Interval: 10 * time.Second},
			writers: diskSlots{tokens: make(chan struct{}, maxDiskWriters)}, readers: diskSlots{tokens: make(chan struct{}, maxDiskReaders)},
		}
		d.usesDirectIO, d.runStep = true, func(step func() error) error { return c.runStep(d, step) }
		c.disks, c.lowestTiers = append(c.disks, d), append(c.lowestTiers, d.tier)
	}
	c.SetMemoryLimit(c.config.MemoryLimit)
	var loads sync.WaitGroup
	for _, d := range c.disks {
		loads.Go(func() {
			if err := c.runUnlessHung(d, func() error { return d.medium.(*diskMedium).loadSegments(d.tier, c.shouldPin) }); err != nil {
				c.reportDiskError(d, err)
			}
		})
	}
	loads.Wait()
	c.background.Go(c.repairPinsOnRequest)
}

func (c *Cache) runStep(d *disk, step func() error) error {
	return c.runUnlessHung(d, func() error {
		defer d.maintenance.endOperation(d.maintenance.startOperation())
		return step()
	})
}

// runUnlessHung returns the result of task. If there are other disks, it returns errDiskHangs once d hangs, and task can
// then still be running.
func (c *Cache) runUnlessHung(d *disk, task func() error) error {
	if len(c.disks) == 1 {
		return task()
	}
	if d.getStallTime() >= diskHangTimeout {
		return errDiskHangs
	}
	result := make(chan error, 1)
	c.background.Go(func() { result <- task() })
	// A pause of the process ages its operations too, so the stall must show in two consecutive checks.
	for wasStalled := false; ; {
		select {
		case err := <-result:
			return err
		case <-time.After(diskQueueTimeout):
		}
		isStalled := d.getStallTime() >= diskHangTimeout
		if wasStalled && isStalled {
			return errDiskHangs
		}
		wasStalled = isStalled
	}
}

// findOnDisk returns a nil disk if none has an entry for hash.
func (c *Cache) findOnDisk(hash uint64) (*disk, entry) {
	for _, d := range c.disks {
		if e, ok := d.find(hash); ok {
			return d, e
		}
	}
	return nil, entry{}
}

// recordHitOnDisk keeps the disk tier from seeing the busiest blocks as idle, so that a restart does not lose them.
func (c *Cache) recordHitOnDisk(hash uint64) {
	for _, d := range c.disks {
		d.updateEntry(hash, func(e *entry) bool {
			e.tick, e.hitCount = d.tick.Load(), min(e.hitCount+1, maxHitCount)
			return true
		})
	}
}

// setDiskEntryLimit divides entryLimit among the disks. It waits for their trims for at most diskQueueTimeout.
func (c *Cache) setDiskEntryLimit(entryLimit int64) {
	var trims []chan struct{}
	for _, d := range c.disks {
		d.entryLimit.Store(entryLimit / int64(len(c.disks)))
		if d.entryCount.Load() > d.entryLimit.Load() && d.trimMutex.TryLock() {
			isDone := make(chan struct{})
			trims = append(trims, isDone)
			c.background.Go(func() {
				defer close(isDone)
				defer d.trimMutex.Unlock()
				d.trim()
			})
		}
	}
	deadline := time.Now().Add(diskQueueTimeout)
	for _, isDone := range trims {
		select {
		case <-isDone:
		case <-time.After(time.Until(deadline)):
		}
	}
}

// rankDisks returns the disks on which to try to write a block, best first. The order is stable, because each disk's
// policy remembers the blocks that it was offered. Stalled disks are left out, unless all are.
func (c *Cache) rankDisks(hash uint64) []*disk {
	if len(c.disks) == 1 {
		return c.disks
	}
	ranked := slices.DeleteFunc(slices.Clone(c.disks), func(d *disk) bool { return d.getStallTime() >= diskQueueTimeout })
	getScore := func(d *disk) uint64 { return rand.NewPCG(hash, d.placementSeed).Uint64() }
	if len(ranked) == 0 {
		return []*disk{slices.MinFunc(c.disks, func(a, b *disk) int { return cmp.Compare(getScore(a), getScore(b)) })}
	}
	slices.SortFunc(ranked, func(a, b *disk) int { return cmp.Compare(getScore(a), getScore(b)) })
	return ranked
}

// putOnDisk reports whether a disk has taken the block. If none has, a pinned block waits in memory for another attempt.
func (c *Cache) putOnDisk(stored content, admission Admission, check attributeCheck) bool {
	key := stored.header.key()
	for _, d := range c.rankDisks(key.hash()) {
		if c.writeToDisk(d, stored, admission, check) {
			c.removeFromOtherDisks(d, key)
			return true
		}
	}
	c.keepForRetry(key)
	return false
}

func (c *Cache) writeToDisk(d *disk, stored content, admission Admission, check attributeCheck) bool {
	slot, err := d.writers.acquire()
	if err != nil {
		c.reportDiskError(d, err)
		return false
	}
	defer d.writers.release(slot)
	err = c.putAndPin(d.tier, stored, admission, check)
	if err == nil || errors.Is(err, errNoSpace) {
		return err == nil
	}
	c.reportDiskError(d, err)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EMFILE) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.evictOneLocked(false)
	}
	return false
}

// removeFromOtherDisks leaves key only on owner. If another disk is stalled, the record returns with a restart, which costs
// at most a miss.
func (c *Cache) removeFromOtherDisks(owner *disk, key Key) {
	for _, d := range c.disks {
		if d == owner {
			continue
		}
		e, s, _ := d.acquire(key.hash(), false)
		if s == nil {
			continue
		}
		d.remove(key.hash(), e)
		s.releaseInBackground()
		if d.getStallTime() < diskQueueTimeout {
			owned := Key{key.Path.Clone(), key.Index}
			c.background.Go(func() {
				defer d.maintenance.endOperation(d.maintenance.startOperation())
				d.removeReplaced(s, owned, e)
			})
		}
	}
}

func (c *Cache) reportDiskError(d *disk, err error) {
	c.diskErrorCount.Add(1)
	d.errorLog.Do(func() {
		c.config.Logger.Warn("disk tier error; the affected blocks are fetched again", "directory", d.directory, "error", err)
	})
}
