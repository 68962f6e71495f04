package blockcache

import "sync/atomic"

// minReadCost is the fixed cost of a disk read, as the number of bytes that take as long.
const minReadCost = 64 << 10

// partialReadTable decides when a block that is read in pieces is worth reading whole, for the memory tier.
// A slot has a tag of the hash and the tick, the cost of the pieces in that tick, and the end of the last one.
// A race or a collision only delays the decision.
type partialReadTable [4096]atomic.Uint64

// recordRead reports whether a piece continues the previous one, or the pieces have cost as much as the block.
// tick is that of the memory tier, which whole reads advance, so uniform reads of more than fits cause few of them.
func (p *partialReadTable) recordRead(hash uint64, tick uint32, offset, length, recordSize int) (isWorthWhole bool) {
	const fieldBits, fieldMask = 21, 1<<21 - 1
	slot, tag := &p[hash%uint64(len(p))], (hash>>(2*fieldBits)+uint64(tick))<<(2*fieldBits)
	cost := length + minReadCost
	if previous := slot.Load(); previous>>(2*fieldBits) == tag>>(2*fieldBits) {
		cost += int(previous >> fieldBits & fieldMask)
		if cost >= recordSize || int(previous&fieldMask) == offset {
			slot.Store(0)
			return true
		}
	}
	slot.Store(tag | uint64(cost&fieldMask)<<fieldBits | uint64((offset+length)&fieldMask))
	return false
}
