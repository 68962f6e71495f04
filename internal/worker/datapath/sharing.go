package datapath

import (
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
)

// An object of at least minSharedSize is shared if one of its blocks has had minSharingReaders in this period or the last.
const minSharedSize, minSharingReaders = 4 * native.RunSize, 16

// sharingTable finds the objects that have readers in lockstep. A collision overwrites a slot.
type sharingTable struct {
	// A slot of readCounts has the sum of a block's hash and the period, and then a count in its low byte.
	readCounts [1 << 10]atomic.Uint64
	// A slot of sharedObjects has the sum of a path's hash and the period.
	sharedObjects [1 << 8]atomic.Uint64
}

// recordRead counts the read of a whole block, and reports whether its object is shared.
func (t *sharingTable) recordRead(request *native.BlockRequest) bool {
	if request.Length < native.BlockSize || request.Version.Size < minSharedSize {
		return false
	}
	pathHash, period := request.Path.Hash(), uint64(clock.Now())>>periodShift
	mark := &t.sharedObjects[pathHash>>56]
	if t.countRead(hashBlockVersion(request.Path, request.Version, request.Offset/native.BlockSize), period) == minSharingReaders {
		mark.Store(pathHash + period)
	}
	return pathHash+period-mark.Load() <= 1
}

func (t *sharingTable) countRead(hash, period uint64) uint64 {
	slot, tag := &t.readCounts[hash>>54], (hash+period)<<8
	for {
		old, count := slot.Load(), uint64(1)
		if old>>8 == tag>>8 {
			count = min(old&0xff+1, minSharingReaders)
		}
		if slot.CompareAndSwap(old, tag|count) {
			return count
		}
	}
}
