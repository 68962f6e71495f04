package blockcache

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func matchErased(key Key) bool { return key.Path.HasPrefix("bucket/erased/") }

func TestRefusalCoversTransfersThatStartedBeforeItsEnd(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: 32 * mebibyte, DiskLimit: 32 * mebibyte})
	expectStored := func(key Key, startedAt clock.Time, expected bool) {
		t.Helper()
		block := newBlock(key, newVersion(1, 4096))
		block.StartedAt = startedAt
		cache.Put(block, AdmitAlways, nil)
		if _, isStored := cache.Peek(key); isStored != expected {
			t.Errorf("%s is stored: %t, expected %t", key.Path, isStored, expected)
		}
	}
	before := clock.Now()
	refusal := must.Get(cache.Refuse(t.Context(), matchErased, time.Hour))
	expectStored(newKey("erased", 0), clock.Now(), false)
	refusal.End()
	expectStored(newKey("erased", 1), before, false)
	expectStored(newKey("erased", 2), clock.Now(), true)
	expectStored(newKey("kept", 0), before, true)
	for range 2 * maxEndedRefusals {
		must.Get(cache.Refuse(t.Context(), func(Key) bool { return false }, time.Hour)).End()
	}
	expectStored(newKey("erased", 3), before, false)
	expectStored(newKey("erased", 4), clock.Now(), true)
}

func TestRefuseWaitsForAdmittedWrite(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: 32 * mebibyte, DiskLimit: 32 * mebibyte})
	hanging := hangingMedium{cache.disks[0].medium, make(chan struct{}, 1), make(chan struct{})}
	cache.disks[0].medium = hanging
	var writer sync.WaitGroup
	writer.Go(func() { cache.Put(newBlock(newKey("erased", 0), newVersion(1, 4096)), AdmitAlways, nil) })
	<-hanging.hasStarted
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := cache.Refuse(ctx, matchErased, time.Hour); err == nil {
		t.Error("Refuse returned nil during the write, expected it to wait")
	}
	close(hanging.isReleased)
	must.Get(cache.Refuse(t.Context(), matchErased, time.Hour))
	writer.Wait()
}
