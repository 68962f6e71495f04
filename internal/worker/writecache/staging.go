package writecache

import (
	"container/list"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

const (
	// memoryTimeout is how long a write waits for earlier bodies to leave memory, before its own is left uncached.
	memoryTimeout = 200 * time.Millisecond
	// memoryRetention is how long the body of a PUT waits in memory for the owners of its blocks, which may never read it.
	memoryRetention = time.Second
	// diskMargin is the free space that staged bodies leave to uploads, besides as much again as they take.
	diskMargin = 1 << 30
	// Staged bodies take at most one in descriptorShare file descriptors.
	descriptorShare, maxStagedCount = 8, 16 << 10
)

// Body is the complete, unchanging body of a request that the store has acknowledged.
type Body struct {
	// Content is nil if the bytes were not kept, and is a SpoolFile unless they are in memory. A Loan is in the memory tier.
	Content    io.ReaderAt
	Size       int64
	IsInMemory bool
	// Release frees Content.
	Release func()
}

// stagingID is never 0.
type stagingID uint64

type stagedBody struct {
	id   stagingID
	path object.Path
	// uploadHash is 0 for the body of a PUT.
	uploadHash uint64
	size       int64
	// readSize counts the bytes that have been read. A layout reads each once.
	readSize atomic.Int64
	element  *list.Element
	expiry   *time.Timer

	// mutex is held during file operations, which can hang. body.Content is nil once it has been released.
	mutex sync.RWMutex
	body  Body
}

// staging keeps bodies until they have been read, or else until they expire or newer ones need their room.
type staging struct {
	cache       *blockcache.Cache
	directory   string
	byteLimit   int64
	countLimit  int
	memory      *semaphore.Weighted
	memoryLimit int64
	// isMemoryStalled is true from a timeout until the next reservation, so that a hung disk does not delay every write.
	isMemoryStalled atomic.Bool
	releases        taskSet

	mutex     sync.Mutex
	byID      map[stagingID]*stagedBody
	byAge     list.List
	byteCount int64
}

func newStaging(config *Config) *staging {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return &staging{
		cache:     config.Cache,
		directory: config.Directory, byteLimit: config.StagingLimit, countLimit: int(min(limit.Cur/descriptorShare, maxStagedCount)),
		memory: semaphore.NewWeighted(config.MemoryLimit), memoryLimit: config.MemoryLimit, byID: map[stagingID]*stagedBody{},
	}
}

// add takes over body, and returns 0 if it does not keep it. A part can wait for long, so it moves from the heap to a file.
func (s *staging) add(ctx context.Context, path object.Path, body Body, uploadHash uint64) stagingID {
	if body.Content == nil {
		return 0
	}
	hasLoan := body.Size <= s.byteLimit && s.moveToLoan(&body)
	if body.Size == 0 || body.Size > s.byteLimit || (!hasLoan && !s.reserveMemory(ctx, &body)) {
		body.Release()
		return 0
	}
	staged := &stagedBody{id: stagingID(rand.Uint64() | 1), path: path.Clone(), uploadHash: uploadHash, size: body.Size, body: body}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.byAge.Len() > 0 && (s.byteCount+body.Size > s.byteLimit || s.byAge.Len() >= s.countLimit) {
		s.discardLocked(s.byAge.Front().Value.(*stagedBody))
	}
	s.byID[staged.id], s.byteCount, staged.element = staged, s.byteCount+body.Size, s.byAge.PushBack(staged)
	staged.expiry = time.AfterFunc(retention, func() { s.discard(staged) })
	switch {
	case hasLoan:
		s.keepLoan(staged, loanRetention)
	case uploadHash != 0 || !body.IsInMemory:
		go s.keepInFile(staged)
	default:
		time.AfterFunc(memoryRetention, func() { s.keepInFile(staged) })
	}
	return staged.id
}

// reserveMemory makes the Release of a body in memory return the reservation too.
func (s *staging) reserveMemory(ctx context.Context, body *Body) bool {
	if !body.IsInMemory {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
	defer cancel()
	size, release := min(body.Size, s.memoryLimit), body.Release
	if !s.memory.TryAcquire(size) && (s.isMemoryStalled.Load() || s.memory.Acquire(ctx, size) != nil) {
		s.isMemoryStalled.Store(true)
		return false
	}
	s.isMemoryStalled.Store(false)
	body.Release = func() { release(); s.memory.Release(size) }
	return true
}

// keepInFile discards staged if the disk is too full for the staged bodies, or fails.
func (s *staging) keepInFile(staged *stagedBody) {
	s.mutex.Lock()
	totalBytes, isStaged := s.byteCount, s.byID[staged.id] == staged
	s.mutex.Unlock()
	if !isStaged {
		return
	}
	var status syscall.Statfs_t
	hasRoom := syscall.Statfs(s.directory, &status) == nil && status.Bavail*uint64(status.Bsize) > uint64(totalBytes+diskMargin)
	if !hasRoom || staged.moveToFile(s.directory) != nil {
		s.discard(staged)
	}
}

func (b *stagedBody) moveToFile(directory string) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	source, isInMemory := b.body.Content.(io.WriterTo)
	if !isInMemory || !b.body.IsInMemory {
		return nil
	}
	file, err := CreateSpoolFile(directory)
	if err != nil {
		return err
	}
	if _, err := source.WriteTo(file); err != nil {
		file.Release()
		return err
	}
	b.body.Release()
	b.body = Body{Content: file, Size: b.size, Release: file.Release}
	return nil
}

// read fills destination, and discards the body after its last byte.
func (s *staging) read(id stagingID, destination []byte, offset int64) error {
	s.mutex.Lock()
	staged := s.byID[id]
	s.mutex.Unlock()
	if staged == nil {
		return errNotAvailable
	}
	defer func() {
		if staged.readSize.Add(int64(len(destination))) >= staged.size {
			s.discard(staged)
		}
	}()
	staged.mutex.RLock()
	defer staged.mutex.RUnlock()
	if staged.body.Content == nil {
		return errNotAvailable
	}
	if count, _ := staged.body.Content.ReadAt(destination, offset); count < len(destination) {
		return errNotAvailable
	}
	return nil
}

func (s *staging) discard(staged *stagedBody) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardLocked(staged)
}

func (s *staging) discardMatching(matches func(*stagedBody) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, staged := range s.byID {
		if matches(staged) {
			s.discardLocked(staged)
		}
	}
}

func (s *staging) discardLocked(staged *stagedBody) {
	if s.byID[staged.id] != staged {
		return
	}
	delete(s.byID, staged.id)
	s.byAge.Remove(staged.element)
	s.byteCount -= staged.size
	staged.expiry.Stop()
	finish := s.releases.add(staged.path)
	go func() {
		defer finish()
		staged.mutex.Lock()
		defer staged.mutex.Unlock()
		staged.body.Release()
		staged.body = Body{}
	}()
}
