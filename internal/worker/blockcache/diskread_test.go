package blockcache

import (
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

// hangingFile blocks reads until isReleased is closed.
type hangingFile struct {
	segmentFile
	isReleased chan struct{}
	onRead     func()
}

func (f hangingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.onRead()
	<-f.isReleased
	return f.segmentFile.ReadAt(buffer, offset)
}

// openWithBlockOnDisk returns a cache that has block in its disk tier only.
func openWithBlockOnDisk(t *testing.T, block *Block) *Cache {
	cache := openCache(t, Config{MemoryLimit: 32 * mebibyte, DiskLimit: 32 * mebibyte, Directories: []string{t.TempDir()}})
	cache.Import(block, false)
	return cache
}

// startHungRead returns once a read of block hangs. release ends the hang, and waits for the read.
func startHungRead(cache *Cache, block *Block) (hasReturned chan struct{}, release func()) {
	hasStarted, hasReturned, isReleased := make(chan struct{}), make(chan struct{}), make(chan struct{})
	s := cache.disks[0].segments[0]
	s.file = hangingFile{s.file, isReleased, sync.OnceFunc(func() { close(hasStarted) })}
	go func() {
		defer close(hasReturned)
		if hit, ok := cache.GetFromDisk(block.Key, block.Info.Fingerprint, 0, len(block.Data)); ok {
			hit.Owner.Release()
		}
	}()
	<-hasStarted
	return hasReturned, func() {
		close(isReleased)
		<-hasReturned
	}
}

func TestHungReadDoesNotRestoreADiscardedBlock(t *testing.T) {
	block := newBlockWithAttributes()
	cache := openWithBlockOnDisk(t, block)
	_, release := startHungRead(cache, block)
	cache.disks[0].updateEntry(block.hash(), func(*entry) bool { return false })
	release()
	if _, ok := cache.Peek(block.Key); ok {
		t.Error("the block is cached again after its read has ended")
	}
}

func TestAttributesAreRemovedFromABusyDisk(t *testing.T) {
	block := newBlockWithAttributes()
	cache := openWithBlockOnDisk(t, block)
	for range cap(cache.disks[0].readers.tokens) {
		cache.disks[0].readers.tokens <- struct{}{}
	}
	if !cache.ContradictsAttributes(block.Key, block.Info) {
		t.Error("attributes that cannot be read count as confirmed")
	}
	cache.EndAttributes(block.Key, block.RequestedAt)
	<-cache.disks[0].readers.tokens
	if attributes := readAttributesFromDisk(cache, block); attributes != "" {
		t.Errorf("the block still has the attributes %q", attributes)
	}
}

func TestHungDiskReadEndsAsAMiss(t *testing.T) {
	block := newBlockWithAttributes()
	cache := openWithBlockOnDisk(t, block)
	hasReturned, release := startHungRead(cache, block)
	select {
	case <-hasReturned:
	case <-time.After(5 * diskReadTimeout):
		release()
		t.Fatal("a read of a disk that hangs has not ended")
	}
	if _, ok := cache.Peek(block.Key); ok || len(cache.disks[0].readers.tokens) != 1 {
		t.Errorf("a further read is a hit: %t, and %d reads hang, expected a miss and 1", ok, len(cache.disks[0].readers.tokens))
	}
	release()
	storetest.WaitUntil(t, "the block is read again", func() bool { return readAttributesFromDisk(cache, block) == block.Info.Attributes })
}
