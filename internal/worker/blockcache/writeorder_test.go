package blockcache

import (
	"testing"
	"testing/synctest"

	"github.com/loxbridge/ringcache/internal/clock"
)

// Two fetches of one key can both cancel before either has queued its write.
func TestEvictionDiscardsBothQueuedWritesOfAKey(t *testing.T) {
	cache, runWrites := openPausedCache(t, Config{MemoryLimit: 128 * mebibyte})
	putBuffers(t, cache, "evicted", 1, AdmitByPolicy)
	if !cache.tryQueueWrite(cache.writeQueue.byHash[newKey("evicted", 0).hash()].stored, AdmitByPolicy) {
		t.Fatal("the second write was not queued")
	}
	requireNoError(t, cache.Evict(t.Context(), func(Key) bool { return true }, func(Residence) {}))
	runWrites()
	expectDiskBlockCount(t, cache, 0)
}

func TestRetainWritesAQueuedBlockWhoseEarlierVersionIsOnDisk(t *testing.T) {
	cache, _ := openPausedCache(t, Config{MemoryLimit: 16 * mebibyte})
	key, version := newKey("retained", 0), newVersion(2, mebibyte)
	putBuffers(t, cache, "retained", 1, AdmitAlways)
	putBuffer(t, cache, newBlock(key, version), AdmitByPolicy)
	if isResident, _ := cache.CheckResident(key, version); isResident {
		t.Error("CheckResident is true for a version that is only queued")
	}
	cache.Retain(key, version)
	cache.writeQueue.discardAll()
	if isResident, _ := cache.CheckResident(key, version); !isResident {
		t.Error("the disk lacks the version after Retain")
	}
}

func TestQueuedBlockDoesNotHideTheAttributesOnDisk(t *testing.T) {
	cache, _ := openPausedCache(t, Config{MemoryLimit: 16 * mebibyte})
	key, version := newKey("attributes", 0), newVersion(1, mebibyte)
	block := newBlock(key, version)
	block.RequestedAt = clock.Now()
	putBuffer(t, cache, block, AdmitAlways)
	putBuffer(t, cache, newBlock(key, version), AdmitByPolicy)
	other := block.Info
	other.Attributes += "other"
	if !cache.ContradictsAttributes(key, other) {
		t.Error("the attributes on disk were not compared, although they outlast a dropped write")
	}
}

func TestStartedWriteDoesNotReplaceALaterRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, _ := openPausedCache(t, Config{MemoryLimit: 16 * mebibyte})
		putBuffers(t, cache, "replaced", 1, AdmitByPolicy)
		started, later := cache.writeQueue.startNext(), newBlock(newKey("replaced", 0), newVersion(2, mebibyte))
		go cache.Put(later, AdmitAlways, nil)
		synctest.Wait()
		cache.runQueuedWrite(started)
		synctest.Wait()
		if isResident, _ := cache.CheckResident(later.Key, later.Info.Fingerprint); !isResident {
			t.Error("the queued version has replaced the preloaded one on disk")
		}
	})
}

func TestWalkReportsEachBlockOnceWhileTheQueueIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, runWrites := openPausedCache(t, Config{MemoryLimit: 16 * mebibyte})
		putBuffers(t, cache, "written", 1, AdmitAlways)
		putBuffers(t, cache, "queued", 3, AdmitByPolicy)
		counts := map[uint64]int{}
		requireNoError(t, cache.Walk(t.Context(), func(Key) bool { return true }, func(block Residence) {
			counts[block.hash()]++
			runWrites()
		}))
		for _, key := range []Key{newKey("written", 0), newKey("queued", 0), newKey("queued", 1), newKey("queued", 2)} {
			if counts[key.hash()] != 1 {
				t.Errorf("%v was reported %d times, expected once", key, counts[key.hash()])
			}
		}
	})
}
