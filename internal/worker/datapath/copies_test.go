package datapath

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// stalledBlockOwners answers no request for a block until release is closed.
type stalledBlockOwners struct {
	testMember
	requestCount *atomic.Int64
	release      chan struct{}
}

func (h stalledBlockOwners) ReadBlockInto(context.Context, ring.Member, native.BlockRequest, []byte) error {
	h.requestCount.Add(1)
	<-h.release
	return nil
}

func TestBlocksFromBlockOwnersStayWithinTheirBudget(t *testing.T) {
	const blockCount, budgetBlockCount = 16, 4
	cache, err := blockcache.Open(blockcache.Config{MemoryLimit: 128 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer cache.Close()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{}
		c.ring.Store(ring.New(ring.Document{Members: []ring.Member{{ID: "block owner"}}}))
		blockOwners := stalledBlockOwners{testMember{c, "reader"}, &atomic.Int64{}, make(chan struct{})}
		service := New(Config{Cache: cache, Owner: c, Cluster: blockOwners, FetchMemoryLimit: budgetBlockCount * native.BlockSize})
		defer service.Close()
		version := object.Fingerprint{ETag: object.ParseETag("etag"), Size: blockCount * native.BlockSize}
		for index := range int64(blockCount) {
			request := native.BlockRequest{Path: "bucket/object", Version: version, Offset: index * native.BlockSize, Length: 1}
			if _, _, err := service.joinFlight(&request, blockcache.AdmitByPolicy, func() {}); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		stalledCount := blockOwners.requestCount.Load()
		close(blockOwners.release)
		synctest.Wait()
		if count := blockOwners.requestCount.Load(); stalledCount != budgetBlockCount || count != blockCount {
			t.Errorf("%d blocks were requested at once and %d in all, expected %d and %d", stalledCount, count, budgetBlockCount, blockCount)
		}
	})
}
