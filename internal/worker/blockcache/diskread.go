package blockcache

import (
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"time"
)

const (
	// A record of at most wholeReadSize bytes is always read whole.
	wholeReadSize = 64 << 10
	// headerReadSize covers most headers.
	headerReadSize = 1 << 10
	// A pooled buffer has a power of two bytes, plus bufferSlack for a header.
	bufferSlack, minBufferShift = 2 << 10, 12
)

// pooledBuffer receives disk reads.
type pooledBuffer struct {
	bytes []byte
	pool  *sync.Pool
}

var bufferPools [10]sync.Pool

func getBuffer(size int) *pooledBuffer {
	class := bits.Len(uint(max(size-bufferSlack-1, 0) >> minBufferShift))
	if buffer, ok := bufferPools[class].Get().(*pooledBuffer); ok {
		return buffer
	}
	return &pooledBuffer{make([]byte, min(1<<(class+minBufferShift)+bufferSlack, maxRecordSize)), &bufferPools[class]}
}

// Release returns the buffer to its pool.
func (b *pooledBuffer) Release() { b.pool.Put(b) }

// readFromDisk returns the verified header of the record for key, and length bytes of its data at offset, clamped to
// the data. It returns false for a record that accept refuses. It removes a record that is damaged.
// While any read hangs, every record is a miss.
func (c *Cache) readFromDisk(key Key, offset, length int, isAccess bool, accept func(record) bool) (Hit, bool) {
	if c.disk == nil {
		return Hit{}, false
	}
	hash := key.hash()
	e, s, _ := c.disk.acquire(hash, isAccess)
	if s == nil {
		return Hit{}, false
	}
	reader := timedReader{file: s.file}
	defer reader.runAfterReads(s.releaseInBackground)
	defer c.diskDelays.recordSince(time.Now())
	if age, _ := c.diskReaders.getAges(); age >= diskReadTimeout {
		c.reportDiskError(errReadTimeout)
		return Hit{}, false
	}
	slot, err := c.diskReaders.acquire()
	if err != nil {
		c.reportDiskError(err)
		return Hit{}, false
	}
	defer reader.runAfterReads(func() { c.diskReaders.release(slot) })
	// A block that is read in pieces is read whole, and offered to the memory tier, on the second piece.
	isWhole := isAccess && (e.size <= wholeReadSize || length > int(e.size)/2 ||
		(c.recentPartialReads[hash%uint64(len(c.recentPartialReads))].Swap(hash) == hash &&
			c.memory.checkAdmission(hash, int(e.size))))
	bufferSize := int(e.size)
	if !isWhole {
		bufferSize = min(bufferSize, maxHeaderSize+length+2*chunkSize)
	}
	buffer := getBuffer(bufferSize)
	hit, err := readRange(&reader, e, buffer.bytes[:bufferSize], offset, length, isWhole, func(r record) bool {
		return r.key() == key && accept(r)
	})
	if err != nil {
		c.reportDiskError(err)
		if !errors.Is(err, errReadTimeout) {
			c.disk.remove(hash, e)
		}
	}
	if hit.header == nil {
		reader.runAfterReads(buffer.Release)
		return Hit{}, false
	}
	hit.hasAttributes = e.hasAttributes
	// A record that was replaced or removed during the read must not return to the cache.
	if current, ok := c.disk.find(hash); isWhole && ok && current.hasLocation(e) {
		c.putInMemory(content{header: hit.header, data: buffer.bytes[len(hit.header):e.size]}, admitOrSkip, func() bool {
			current, _ := c.disk.find(hash)
			return current.hasAttributes && current.hasLocation(e)
		})
	}
	hit.Owner = buffer
	return hit, true
}

var errReadTimeout = fmt.Errorf("a read has not ended within %v", diskReadTimeout)

// timedReader bounds the wait for reads, which cannot be interrupted.
type timedReader struct {
	file segmentFile
	// abandoned is not nil after a timeout, and is closed once that read has ended.
	abandoned chan struct{}
}

// readAt may not be called again after errReadTimeout, and then goes on using buffer.
func (r *timedReader) readAt(buffer []byte, offset int64) error {
	var err error
	file, isDone, timer := r.file, make(chan struct{}), time.NewTimer(diskReadTimeout)
	defer timer.Stop()
	go func() {
		defer close(isDone)
		_, err = file.ReadAt(buffer, offset)
	}()
	select {
	case <-isDone:
		return err
	case <-timer.C:
		r.abandoned = isDone
		return errReadTimeout
	}
}

// runAfterReads calls release at once, or in the background when the abandoned read has ended.
func (r *timedReader) runAfterReads(release func()) {
	abandoned := r.abandoned
	if abandoned == nil {
		release()
		return
	}
	go func() {
		<-abandoned
		release()
	}()
}

// readRange returns the zero Hit if accept refuses the header.
func readRange(reader *timedReader, e entry, buffer []byte, offset, length int, isWhole bool, accept func(record) bool) (Hit, error) {
	header := record(buffer)
	if !isWhole {
		header = header[:min(len(header), headerReadSize)]
	}
	err := reader.readAt(header, int64(e.offset))
	if err == nil && len(header) >= fixedHeaderSize && header.headerSize() > len(header) {
		header = buffer[:min(len(buffer), maxHeaderSize)]
		err = reader.readAt(header, int64(e.offset))
	}
	if err != nil {
		return Hit{}, err
	}
	if !header.verifyHeader(int(e.size)) || header.headerSize() > maxHeaderSize {
		return Hit{}, fmt.Errorf("record header at offset %d of %s is damaged", e.offset, reader.file.Name())
	}
	header = header[:header.headerSize()]
	if !accept(header) {
		return Hit{}, nil
	}
	offset, end := min(offset, header.dataLength()), min(offset+length, header.dataLength())
	chunksOffset, chunks := 0, buffer[len(header):]
	if !isWhole {
		if offset == end {
			return Hit{header: header}, nil
		}
		chunksOffset = offset / chunkSize * chunkSize
		chunks = chunks[:min(countChunks(end)*chunkSize, header.dataLength())-chunksOffset]
		if err := reader.readAt(chunks, int64(e.offset)+int64(len(header)+chunksOffset)); err != nil {
			return Hit{}, err
		}
	}
	if !header.verifyChunks(chunks, chunksOffset) {
		return Hit{}, fmt.Errorf("record data at offset %d of %s is damaged", e.offset, reader.file.Name())
	}
	return Hit{Data: chunks[offset-chunksOffset : end-chunksOffset], header: header}, nil
}
