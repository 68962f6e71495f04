package blockcache

import (
	"errors"
	"fmt"
	"time"
)

const (
	// headerReadSize covers most headers.
	headerReadSize = 1 << 10
	// maxSkippedBytes is the most unneeded bytes that a read takes to save a second one.
	maxSkippedBytes = 2 * chunkSize
)

var errReadTimeout = fmt.Errorf("a read has not ended within %v", diskReadTimeout)

// diskRead is a read of length bytes at offset of the data of a record, or of all of it.
type diskRead struct {
	segment        *segment
	entry          entry
	offset, length int
	isWhole        bool
	// buffer is aligned, and belongs to owner.
	buffer []byte
	owner  interface{ Release() }

	// The results are verified. chunks is the data from chunksOffset on.
	header       record
	chunks       []byte
	chunksOffset int
}

// readFromQueueOrDisk is readFromDisk for a caller that needs the latest bytes, and not the state of a disk.
func (c *Cache) readFromQueueOrDisk(key Key, offset, length int, isAccess bool, accept func(record) bool) (Hit, bool) {
	hit, ok := c.writeQueue.find(key, offset, length)
	if !ok {
		return c.readFromDisk(key, offset, length, isAccess, accept)
	}
	if !accept(hit.header) {
		hit.Owner.Release()
		return Hit{}, false
	}
	return hit, true
}

// readFromDisk returns the verified header of the record for key, and length bytes of its data at offset, clamped to
// the data. It returns false for a record that accept refuses. It removes a record that is damaged.
// While any read of a disk hangs, every record of that disk is a miss.
func (c *Cache) readFromDisk(key Key, offset, length int, isAccess bool, accept func(record) bool) (Hit, bool) {
	hash := key.hash()
	for _, d := range c.disks {
		if e, s, _ := d.acquire(hash, isAccess); s != nil {
			return c.readEntry(d, &diskRead{segment: s, entry: e, offset: offset, length: length}, key, isAccess, accept)
		}
	}
	return Hit{}, false
}

// readEntry takes the reference to r.segment.
func (c *Cache) readEntry(d *disk, r *diskRead, key Key, isAccess bool, accept func(record) bool) (Hit, bool) {
	hash, e := key.hash(), r.entry
	defer d.delays.recordSince(time.Now())
	slot, err := d.acquireReader()
	if err != nil {
		r.segment.releaseInBackground()
		c.reportDiskError(d, err)
		return Hit{}, false
	}
	isAdmitted := isAccess && c.selectExtent(r, hash)
	adoptable := c.allocateReadBuffer(r, isAdmitted)
	err = r.runWithTimeout(func() { d.readers.release(slot) })
	// A record that was replaced or removed during the read can have been erased, and must not return to the cache.
	current, ok := d.find(hash)
	isCurrent := ok && current.hasLocation(e)
	if errors.Is(err, errReadTimeout) {
		c.reportDiskError(d, err)
		return Hit{}, false
	}
	if err != nil && isCurrent {
		c.reportDiskError(d, err)
		d.remove(hash, e)
	}
	if err != nil || r.header.key() != key || !accept(r.header) {
		r.owner.Release()
		return Hit{}, false
	}
	if isAdmitted && isCurrent {
		c.putInMemory(content{header: r.header, data: r.chunks, buffer: adoptable}, admitOrSkip, func() bool {
			current, _ := d.find(hash)
			return current.hasAttributes && current.hasLocation(e)
		})
	}
	hit := Hit{Owner: r.owner, header: r.header, hasAttributes: e.hasAttributes}
	if start, end := r.clampRange(); start < end {
		hit.Data = r.chunks[start-r.chunksOffset : end-r.chunksOffset]
	}
	return hit, true
}

// selectExtent sets r.isWhole for an access, and reports whether the memory tier admits the block.
func (c *Cache) selectExtent(r *diskRead, hash uint64) (isAdmitted bool) {
	size := int(r.entry.size)
	r.isWhole = size-r.length <= minReadCost
	if r.isWhole || c.partialReads.recordRead(hash, c.memory.tick.Load(), r.offset, r.length, size) {
		isAdmitted = c.memory.checkAdmission(hash, size)
	}
	r.isWhole = r.isWhole || isAdmitted
	return isAdmitted
}

// allocateReadBuffer returns the segment that the memory tier can adopt after the read, or nil.
func (c *Cache) allocateReadBuffer(r *diskRead, isAdmitted bool) *segment {
	size := int(r.entry.size)
	if isAdmitted && size > c.memory.largeRecordSize && r.entry.offset%ioAlignment == 0 {
		if s := c.allocateDetached(size); s != nil {
			r.buffer, r.owner = s.memory, s
			return s
		}
	}
	bufferSize := size
	if !r.isWhole {
		bufferSize = getSpanSize(min(size, maxHeaderSize+maxSkippedBytes)) + min(size, r.length+2*chunkSize)
	}
	if r.segment.isDirect {
		bufferSize = getSpanSize(bufferSize)
	}
	if r.segment.isDirect && bufferSize > maxBufferedRecordSize && bufferSize <= memorySegmentCapacity {
		if buffer := c.hugeBuffers.tryAcquire(); buffer != nil {
			r.buffer, r.owner = buffer.bytes, buffer
			return nil
		}
	}
	buffer := getBuffer(bufferSize)
	r.buffer, r.owner = buffer.bytes, buffer
	return nil
}

// runWithTimeout bounds the wait for the read, which cannot be interrupted. onEnd runs once it has ended.
// After errReadTimeout, r still belongs to the read, which then releases r.owner.
func (r *diskRead) runWithTimeout(onEnd func()) error {
	var err error
	isDone, timer := make(chan struct{}), time.NewTimer(diskReadTimeout)
	defer timer.Stop()
	go func() {
		defer close(isDone)
		err = r.run()
		r.segment.releaseInBackground()
		onEnd()
	}()
	select {
	case <-isDone:
		return err
	case <-timer.C:
		go func() {
			<-isDone
			r.owner.Release()
		}()
		return errReadTimeout
	}
}

func (r *diskRead) clampRange() (start, end int) {
	return min(r.offset, r.header.dataLength()), min(r.offset+r.length, r.header.dataLength())
}

func (r *diskRead) run() error {
	recordOffset, size := int(r.entry.offset), int(r.entry.size)
	headSize := headerReadSize
	if r.isWhole {
		headSize = size
	} else if r.length > 0 && r.offset < maxSkippedBytes {
		headSize += countChunks(r.offset+r.length) * chunkSize
	}
	head, err := readSpan(r.segment, r.buffer, recordOffset, min(headSize, size))
	if err == nil && len(head) >= fixedHeaderSize && record(head).headerSize() > len(head) {
		head, err = readSpan(r.segment, r.buffer, recordOffset, min(maxHeaderSize, size))
	}
	if err != nil {
		return err
	}
	if !record(head).verifyHeader(size) || record(head).headerSize() > maxHeaderSize {
		return fmt.Errorf("record header at offset %d of %s is damaged", recordOffset, r.segment.file.Name())
	}
	r.header = head[:record(head).headerSize()]
	r.chunks = head[len(r.header):]
	if !r.isWhole {
		start, end := r.clampRange()
		if start == end {
			return nil
		}
		r.chunksOffset, end = start/chunkSize*chunkSize, min(countChunks(end)*chunkSize, r.header.dataLength())
		if end <= len(r.chunks) {
			r.chunks = r.chunks[r.chunksOffset:end]
		} else if r.chunks, err = readSpan(r.segment, r.buffer[getSpanSize(len(r.header)):],
			recordOffset+len(r.header)+r.chunksOffset, end-r.chunksOffset); err != nil {
			return err
		}
	}
	if !r.header.verifyChunks(r.chunks, r.chunksOffset) {
		return fmt.Errorf("record data at offset %d of %s is damaged", recordOffset, r.segment.file.Name())
	}
	return nil
}

// readSpan returns length bytes at offset of s. For a direct segment, buffer is aligned and has getSpanSize(length) bytes.
func readSpan(s *segment, buffer []byte, offset, length int) ([]byte, error) {
	skippedLength, spanLength := 0, length
	if s.isDirect {
		skippedLength = offset % ioAlignment
		spanLength = alignUp(skippedLength + length)
	}
	// The last record of a segment from an earlier release has no padding.
	if count, err := s.file.ReadAt(buffer[:spanLength], int64(offset-skippedLength)); count < skippedLength+length {
		return nil, err
	}
	return buffer[skippedLength:][:length], nil
}
