package blockcache

import (
	"errors"
	"io"
)

// maxReadSize keeps the bytes of a read in the CPU cache until their checksums are computed.
const maxReadSize = 256 << 10

// Buffer receives a block. A large one is an extent of the arena, which the memory tier adopts and from which the disk tier
// writes, so that the block is neither zeroed nor copied.
type Buffer struct {
	cache *Cache
	block *Block
	// header and segment are nil if block.Data is in the Go heap.
	header  record
	segment *segment
	// checkedLength bytes of block.Data have their checksums in header.
	checkedLength int
}

// NewBuffer sets block.Data to length bytes of undefined content, which are valid until Release.
func (c *Cache) NewBuffer(block *Block, length int) *Buffer {
	b := &Buffer{cache: c, block: block}
	if length > c.memory.largeRecordSize {
		if header := c.encodeHeaderFields(block, length); header != nil {
			size := len(header) + length
			if b.segment = c.allocateDetached(size); b.segment != nil {
				b.header = b.segment.memory[:copy(b.segment.memory, header)]
				block.Data = b.segment.memory[len(header):size:size]
				clear(b.segment.memory[size:alignUp(size)])
				return b
			}
		}
	}
	block.Data = make([]byte, length)
	return b
}

// Fill reads block.Data from source.
func (b *Buffer) Fill(source io.Reader) error {
	for data, length := b.block.Data, 0; length < len(data); {
		count, err := io.ReadAtLeast(source, data[length:min(length+maxReadSize, len(data))], 1)
		if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		if length += count; b.segment != nil {
			end := length / chunkSize * chunkSize
			b.header.setChunkChecksums(data[b.checkedLength:end], b.checkedLength)
			b.checkedLength = end
		}
	}
	return nil
}

// Put is Cache.Put for the block of b, which must stay unchanged afterwards. It is called at most once.
func (b *Buffer) Put(admission Admission, onReadable func()) {
	if b.segment == nil {
		b.cache.Put(b.block, admission, onReadable)
		return
	}
	b.header.setChunkChecksums(b.block.Data[b.checkedLength:], b.checkedLength)
	b.header.setHeaderChecksum()
	b.cache.putInTiers(content{b.header, b.block.Data, b.segment, b.block.StartedAt}, admission, onReadable)
}

// Release is called once, and not before Put has returned.
func (b *Buffer) Release() {
	if b.segment != nil {
		b.segment.Release()
	}
}

// allocateDetached returns a segment for one record of size bytes, or nil. It is outside the memory tier and its limit
// until tier.put adopts it.
func (c *Cache) allocateDetached(size int) *segment {
	slot, ok := c.memory.allocateSlot()
	if !ok {
		return nil
	}
	s := &segment{tier: c.memory, slot: slot, length: size}
	s.referenceCount.Store(1)
	if c.slotPool.createDetached(s) != nil {
		c.memory.freeSlot(slot)
		return nil
	}
	return s
}
