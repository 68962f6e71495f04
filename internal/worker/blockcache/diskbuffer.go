package blockcache

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	// ioAlignment is the alignment of offsets, lengths and memory for direct I/O.
	ioAlignment = 4096
	// A pooled buffer has a power of two bytes, plus a sixteenth for a header and alignment.
	minBufferShift, bufferSlackDivisor = 12, 16
)

func alignUp(size int) int { return (size + ioAlignment - 1) &^ (ioAlignment - 1) }

// getSpanSize returns the size of a buffer for an aligned read that covers length bytes at any offset.
func getSpanSize(length int) int { return alignUp(length) + ioAlignment }

func allocateAligned(size int) []byte {
	bytes := make([]byte, size+ioAlignment)
	return bytes[-uintptr(unsafe.Pointer(&bytes[0]))%ioAlignment:][:size]
}

// pooledBuffer is aligned memory for disk reads and writes.
type pooledBuffer struct {
	bytes []byte
	pool  *sync.Pool
}

var bufferPools [10]sync.Pool

func getBuffer(size int) *pooledBuffer {
	class := bits.Len(uint(max(size-1, 0) * bufferSlackDivisor / (bufferSlackDivisor + 1) >> minBufferShift))
	if buffer, ok := bufferPools[class].Get().(*pooledBuffer); ok {
		return buffer
	}
	return &pooledBuffer{allocateAligned((bufferSlackDivisor + 1) << (class + minBufferShift) / bufferSlackDivisor), &bufferPools[class]}
}

// Release returns the buffer to its pool.
func (b *pooledBuffer) Release() { b.pool.Put(b) }
