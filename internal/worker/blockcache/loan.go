package blockcache

import (
	"io"
	"slices"
)

// loanExtentSize is that of a record with a full block, so that the blocks which are made from a loan reuse its pages.
var loanExtentSize = MaxBlockSize + pageSize

// getLoanLimit leaves room for the pins, which are in the memory tier if there is no other.
func (c *Cache) getLoanLimit() int64 {
	if c.hasDisks() {
		return c.memory.limit.Load() / 4 * 3
	}
	return c.memory.limit.Load() / 8
}

// Loan is a buffer in memory that the memory tier does not need. No lookup finds its bytes. No read may overlap a write.
type Loan struct {
	cache         *Cache
	extents       []extent
	size          int64
	reservedBytes int64
}

// GetLoanSize returns the memory that a Loan for size bytes takes.
func GetLoanSize(size int64) int64 {
	return (size + MaxBlockSize - 1) / MaxBlockSize * int64(loanExtentSize)
}

// Borrow returns an empty Loan with room for size bytes, or nil. Like a written block, it evicts nothing that is in use.
func (c *Cache) Borrow(size int64) *Loan {
	t, byteCount := c.memory, GetLoanSize(size)
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.loanedBytes.Load()+byteCount > c.getLoanLimit() || !t.evictUnusedLocked(byteCount) {
		return nil
	}
	c.loanedBytes.Add(byteCount)
	return &Loan{cache: c, reservedBytes: byteCount}
}

// NeedsLoansBack reports whether the memory tier has shrunk below its loans.
func (c *Cache) NeedsLoansBack() bool {
	return c.loanedBytes.Load() > c.getLoanLimit()
}

// GetSpace returns the memory for the next bytes, or nil if l is full or the kernel refuses memory. A Write of its start copies nothing.
func (l *Loan) GetSpace() []byte {
	if l.size == int64(len(l.extents))*MaxBlockSize {
		if int64(len(l.extents)*loanExtentSize) == l.reservedBytes {
			return nil
		}
		next, ok := l.cache.slotPool.acquireExtent(loanExtentSize, true)
		if !ok {
			return nil
		}
		l.extents = append(l.extents, next)
	}
	return l.cache.arena.getBytes(l.extents[len(l.extents)-1])[l.size%MaxBlockSize : MaxBlockSize]
}

// Write appends data.
func (l *Loan) Write(data []byte) (count int, _ error) {
	for count < len(data) {
		length := copy(l.GetSpace(), data[count:])
		if length == 0 {
			return count, io.ErrShortWrite
		}
		count, l.size = count+length, l.size+int64(length)
	}
	return count, nil
}

// getBytesAt returns the consecutive bytes from offset, which is below l.size.
func (l *Loan) getBytesAt(offset int64) []byte {
	start := offset / MaxBlockSize * MaxBlockSize
	return l.cache.arena.getBytes(l.extents[offset/MaxBlockSize])[offset-start : min(l.size-start, MaxBlockSize)]
}

// ReadAt implements io.ReaderAt.
func (l *Loan) ReadAt(destination []byte, offset int64) (count int, _ error) {
	for count < len(destination) {
		if offset+int64(count) >= l.size {
			return count, io.EOF
		}
		count += copy(destination[count:], l.getBytesAt(offset+int64(count)))
	}
	return count, nil
}

// WriteTo writes all bytes of l to destination.
func (l *Loan) WriteTo(destination io.Writer) (total int64, err error) {
	for total < l.size && err == nil {
		var count int
		count, err = destination.Write(l.getBytesAt(total))
		total += int64(count)
	}
	return total, err
}

// Release returns the memory to the tier. Later calls do nothing.
func (l *Loan) Release() {
	for _, e := range slices.Backward(l.extents) {
		l.cache.slotPool.releaseExtent(e)
	}
	l.cache.loanedBytes.Add(-l.reservedBytes)
	l.extents, l.size, l.reservedBytes = nil, 0, 0
}
