package router

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
)

func TestLanesOfOneWindowCoverEveryWorker(t *testing.T) {
	for _, workerCount := range []int{4, 16, 17, 100} {
		positions := map[int]bool{}
		for lane := range uint32(maxLaneCount) {
			for index := range int64(maxBlocksAhead) {
				request := native.BlockRequest{Path: "bucket/model", Offset: (40 + index) * native.BlockSize}
				positions[selectLanePosition(&request, workerCount, lane)] = true
			}
		}
		if len(positions) != workerCount {
			t.Errorf("one window uses %d workers, expected %d", len(positions), workerCount)
		}
	}
}

func TestAdditionRenewsSharedObject(t *testing.T) {
	const hash = 1
	var set sharedObjectSet
	set.add(hash)
	set[hash].expiresAt.Store(int64(clock.Now()))
	if set.contains(hash) {
		t.Error("the set contains an expired hash")
	}
	if set.add(hash); !set.contains(hash) {
		t.Error("the set lacks a hash that was added again")
	}
}
