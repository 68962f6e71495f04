package blockcache

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// A fetch does not wait for the disk: its large blocks wait in a queue, in the memory that received them, and are found
// there by reads. Once the queue is full, a fetch writes its own blocks, so that a disk which is slower than the store
// still gets every block. See journal/write-behind.md.
const (
	// The queue takes 1/residentQueueDivisor of the memory tier for blocks that this tier keeps anyway. Other blocks, whose
	// memory is taken from the data in use, enter it only below 1/transientQueueDivisor.
	residentQueueDivisor, transientQueueDivisor = 2, 32
	// closeFlushTimeout is how long Close continues the queued writes.
	closeFlushTimeout = 2 * time.Second
)

type queuedWrite struct {
	stored    content
	admission Admission
	// element is nil once the write has started.
	element *list.Element
	done    chan struct{}
}

type writeQueue struct {
	mutex sync.Mutex
	// byHash has the latest write of each key, and waiting the writes that have not started, oldest first.
	byHash  map[uint64]*queuedWrite
	waiting list.List
	// started has the writes in progress.
	started     map[*queuedWrite]struct{}
	byteCount   int64
	writerCount int
}

// tryQueueWrite returns false if the caller has to write stored itself. A pin and a preload need the result of the write.
func (c *Cache) tryQueueWrite(stored content, admission Admission) bool {
	key, q := stored.header.key(), &c.writeQueue
	if stored.buffer == nil || admission == AdmitAlways || c.isPinned(key) || c.GetDiskStallTime() >= diskQueueTimeout {
		return false
	}
	byteLimit := c.memory.limit.Load() / transientQueueDivisor
	if e, ok := c.memory.find(key.hash()); ok && e.slot == stored.buffer.slot && stored.buffer.stream != windowStream {
		byteLimit = c.memory.limit.Load() / residentQueueDivisor
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.cancelLocked(key.hash()) // Another fetch can have queued a write since the caller's cancel.
	if q.byteCount+int64(stored.getSize()) > byteLimit {
		return false
	}
	stored.buffer.referenceCount.Add(1)
	write := &queuedWrite{stored: stored, admission: admission, done: make(chan struct{})}
	q.byHash[key.hash()], write.element = write, q.waiting.PushBack(write)
	q.byteCount += int64(stored.getSize())
	if q.writerCount < maxDiskWriters*len(c.disks) { // A disk that hangs holds only its own share of them.
		q.writerCount++
		c.background.Go(c.runQueuedWrites)
	}
	return true
}

func (c *Cache) runQueuedWrites() {
	for write := c.writeQueue.startNext(); write != nil; write = c.writeQueue.startNext() {
		c.runQueuedWrite(write)
	}
}

func (c *Cache) runQueuedWrite(write *queuedWrite) {
	// A response that contradicts the attributes finds them only in a tier, so they last only as long as the memory tier's.
	e, ok := c.memory.find(write.stored.header.key().hash())
	var check attributeCheck
	if ok && e.slot == write.stored.buffer.slot && e.hasAttributes {
		check = c.checkRequestTime(write.stored.header)
	}
	c.putOnDisk(write.stored, write.admission, check)
	c.writeQueue.mutex.Lock()
	defer c.writeQueue.mutex.Unlock()
	c.writeQueue.removeLocked(write)
}

// putOnDiskInOrder is putOnDisk outside the queue. It follows the started writes of the key, which would otherwise replace it.
func (c *Cache) putOnDiskInOrder(stored content, admission Admission, check attributeCheck) bool {
	key, q := stored.header.key(), &c.writeQueue
	q.mutex.Lock()
	ends := q.getStartedEndsLocked(func(other Key) bool { return other == key })
	q.mutex.Unlock()
	if len(ends) > 0 {
		_ = waitForWrites(c.ctx, ends, diskQueueTimeout) // Another disk can take the block.
	}
	return c.putOnDisk(stored, admission, check)
}

// startNext returns nil if its caller is to stop writing.
func (q *writeQueue) startNext() *queuedWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting.Len() == 0 {
		q.writerCount--
		return nil
	}
	write := q.waiting.Remove(q.waiting.Front()).(*queuedWrite)
	write.element, q.started[write] = nil, struct{}{}
	return write
}

func (q *writeQueue) removeLocked(write *queuedWrite) {
	if write.element != nil {
		q.waiting.Remove(write.element)
	}
	if hash := write.stored.header.key().hash(); q.byHash[hash] == write {
		delete(q.byHash, hash)
	}
	delete(q.started, write)
	q.byteCount -= int64(write.stored.getSize())
	write.stored.buffer.Release()
	close(write.done)
}

// cancel precedes the storing of another record for hash. A started write can still follow another queued one, which costs a miss.
func (q *writeQueue) cancel(hash uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.cancelLocked(hash)
}

func (q *writeQueue) cancelLocked(hash uint64) {
	if write := q.byHash[hash]; write != nil && write.element != nil {
		q.removeLocked(write)
	}
	delete(q.byHash, hash)
}

// find returns the range of a queued block, without its attributes.
func (q *writeQueue) find(key Key, offset, length int) (Hit, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	write := q.byHash[key.hash()]
	if write == nil || write.stored.header.key() != key {
		return Hit{}, false
	}
	write.stored.buffer.referenceCount.Add(1)
	end := min(offset+length, len(write.stored.data))
	return Hit{Data: write.stored.data[min(offset, end):end:end], Owner: write.stored.buffer, header: write.stored.header}, true
}

// discardMatching drops the waiting writes that match, and returns the ends of the started ones.
func (q *writeQueue) discardMatching(match func(Key) bool) []chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, write := range q.byHash {
		if write.element != nil && match(write.stored.header.key()) {
			q.removeLocked(write)
		}
	}
	return q.getStartedEndsLocked(match)
}

func (q *writeQueue) getStartedEndsLocked(match func(Key) bool) (ends []chan struct{}) {
	for write := range q.started {
		if match(write.stored.header.key()) {
			ends = append(ends, write.done)
		}
	}
	return ends
}

func (q *writeQueue) discardAll() { q.discardMatching(func(Key) bool { return true }) }

// listBlocks returns the queued blocks by the hashes of their keys.
func (q *writeQueue) listBlocks() map[uint64]Residence {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	blocks := make(map[uint64]Residence, len(q.byHash))
	for hash, write := range q.byHash {
		key := write.stored.header.key()
		blocks[hash] = Residence{Key: Key{key.Path.Clone(), key.Index}, DataLength: len(write.stored.data)}
	}
	return blocks
}

// flush returns once the writes that are in the queue have ended, or after timeout.
func (q *writeQueue) flush(ctx context.Context, timeout time.Duration) error {
	var ends []chan struct{}
	q.mutex.Lock()
	for _, write := range q.byHash {
		ends = append(ends, write.done)
	}
	q.mutex.Unlock()
	return waitForWrites(ctx, ends, timeout)
}

func waitForWrites(ctx context.Context, ends []chan struct{}, timeout time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errDiskHangs)
	defer cancel()
	for _, done := range ends {
		select {
		case <-done:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
