package router

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/native"
)

// The bytes that wait for a reader are charged to Config.ReadAheadBytes. Nothing waits for that budget: once it is spent,
// reads become shorter, so that every reader progresses and thousands of slow ones take little memory.
const (
	// The last quarter of the budget is kept for reads of shortReadSize.
	shortReadSize = 128 << 10
	// unbudgetedSize is what each reader may hold without a charge.
	unbudgetedSize = 16 << 10
)

func (r *Router) tryReserve(byteCount, limit int64) bool {
	for held := r.heldBytes.Load(); held+byteCount <= limit; held = r.heldBytes.Load() {
		if r.heldBytes.CompareAndSwap(held, held+byteCount) {
			return true
		}
	}
	return false
}

func (r *Router) tryReserveWhole(length int64) bool {
	return r.tryReserve(length, r.config.ReadAheadBytes/4*3)
}

// reserveRead returns how many of length bytes a reader that holds no others may get, and their charge.
func (r *Router) reserveRead(length int64) (allowedLength, cost int64) {
	switch shortLength := min(length, shortReadSize); {
	case length <= unbudgetedSize:
	case r.tryReserveWhole(length):
		return length, length
	case r.tryReserve(shortLength, r.config.ReadAheadBytes):
		return shortLength, shortLength
	}
	return min(length, unbudgetedSize), 0
}

func (r *Router) releaseBudget(cost int64) {
	if cost > 0 {
		r.heldBytes.Add(-cost)
	}
}

// reserveReceived returns the start of data that the budget allows, and its charge.
func (r *Router) reserveReceived(data native.Buffer) (_ native.Buffer, cost int64) {
	length, cost := r.reserveRead(int64(len(data.Bytes)))
	if length == int64(len(data.Bytes)) {
		return data, cost
	}
	defer data.Release()
	return native.Buffer{Bytes: slices.Clone(data.Bytes[:length])}, cost
}
