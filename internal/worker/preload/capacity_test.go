package preload

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
)

// fixedPolicy is a control prefix whose policy.json has content.
type fixedPolicy struct {
	prefixpolicy.ControlObjects
	content string
}

func (p fixedPolicy) ReadObject(context.Context, object.Path, object.ETag) ([]byte, object.ETag, error) {
	return []byte(p.content), object.ParseETag("fixed"), nil
}

// evenShare owns the blocks whose index is a multiple of workerCount.
type evenShare struct {
	ShareSource
	workerCount int64
}

func (s evenShare) GetShare() (float64, func(blockcache.Key) bool) {
	return 1 / float64(s.workerCount), func(key blockcache.Key) bool { return key.Index%s.workerCount == 0 }
}

func TestLowerShareKeepsTheWorkersOwnBlocks(t *testing.T) {
	const blockCount, blockSize, workerCount = 120, 64 << 10, 3
	policy := fixedPolicy{content: fmt.Sprintf(`{"format_version":3,"rules":{"b/pinned/":{"pin":true,"quota_bytes":%d},"b/limited/":{"quota_bytes":%[1]d},
		"b/reserved/":{"reserve_bytes":%[1]d},"b/ample/":{"quota_bytes":%d}}}`, 2*blockCount*blockSize, 4*blockCount*blockSize)}
	cache := must.Get(blockcache.Open(blockcache.Config{MemoryLimit: 128 << 20}))
	s := &Service{cache: cache, pins: LoadPins(t.Context(), policy, "", slog.Default()), shares: evenShare{workerCount: 1}, share: 1}
	must.Get(0, s.applyCapacityLocked(t.Context()))
	must.Get(0, cache.SetPinnedPrefixes(t.Context(), s.pins.GetPrefixes()))
	const ownedCount = blockCount / workerCount
	expectedCounts := map[object.Path][3]int{
		"b/pinned/file": {0, ownedCount, 0}, "b/limited/file": {ownedCount, 0, 0}, "b/reserved/file": {ownedCount, 0, 0},
		// These still serve if a joiner fails.
		"b/ample/file": {ownedCount, 0, blockCount - ownedCount}, "b/other/file": {ownedCount, 0, blockCount - ownedCount},
	}
	for path := range expectedCounts {
		for index := range blockCount {
			block := blockcache.Block{Key: blockcache.Key{Path: path, Index: int64(index)}, Data: make([]byte, blockSize)}
			block.Info.Fingerprint = object.Fingerprint{ETag: object.ParseETag("a"), Size: blockCount << 20}
			cache.Put(&block, blockcache.AdmitAlways, nil)
		}
	}
	s.shares = evenShare{workerCount: workerCount}
	must.Get(0, s.applyCapacityLocked(t.Context()))
	_, isOwned := s.shares.GetShare()
	for path, expected := range expectedCounts {
		var unpinnedCount, pinnedCount, movedCount int
		must.Get(0, cache.Walk(t.Context(), func(key blockcache.Key) bool { return key.Path == path }, func(block blockcache.Residence) {
			switch {
			case !isOwned(block.Key):
				movedCount++
			case block.IsPinned:
				pinnedCount++
			default:
				unpinnedCount++
			}
		}))
		if counts := [3]int{unpinnedCount, pinnedCount, movedCount}; counts != expected {
			t.Errorf("%s has %v unpinned, pinned and moved blocks, expected %v", path, counts, expected)
		}
	}
}
