package datapath

import (
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
)

// An object of at least minSharedSize is shared once one of its blocks has had minSharingReaders in about a second.
const minSharedSize, minSharingReaders = 4 * native.RunSize, 16

// sharingTable counts the reads of whole blocks. A slot has a tag of the block and the period, and a count in its low byte.
type sharingTable [1 << 10]atomic.Uint64

// recordRead reports whether the object of request is shared.
func (t *sharingTable) recordRead(request *native.BlockRequest) bool {
	if request.Length < native.BlockSize || request.Version.Size < minSharedSize {
		return false
	}
	hash := hashBlockVersion(request.Path, request.Version, request.Offset/native.BlockSize)
	slot, tag := &t[hash>>54], (hash+uint64(clock.Now())>>periodShift)<<8
	for {
		old, count := slot.Load(), uint64(1)
		if old>>8 == tag>>8 {
			count = min(old&0xff+1, minSharingReaders)
		}
		if slot.CompareAndSwap(old, tag|count) {
			return count == minSharingReaders
		}
	}
}
