package blockcache

import (
	"strconv"
	"sync"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

// hangingWriter blocks writes until isReleased is closed.
type hangingWriter struct {
	segmentFile
	isReleased chan struct{}
	onWrite    func()
}

func (f hangingWriter) WriteAt(buffer []byte, offset int64) (int, error) {
	f.onWrite()
	<-f.isReleased
	return f.segmentFile.WriteAt(buffer, offset)
}

// findCollidingKey returns the key of another path that shares the end time of key.
func findCollidingKey(cache *Cache, key Key) Key {
	for index := 0; ; index++ {
		if other := key.Path + object.Path(strconv.Itoa(index)); cache.getEndTimeSlot(other) == cache.getEndTimeSlot(key.Path) {
			return Key{Path: other}
		}
	}
}

func expectAttributesInMemory(t *testing.T, cache *Cache, block *Block, expected object.Attributes) {
	t.Helper()
	hit, ok := cache.TryGet(block.Key, block.Info.Fingerprint, 0, 0)
	if !ok {
		t.Fatal("the memory tier lacks the block")
	}
	defer hit.Owner.Release()
	if actual, _ := cache.GetAttributes(hit, block.Info.Fingerprint); actual != expected {
		t.Errorf("the memory tier has the attributes %q, expected %q", actual, expected)
	}
}

func TestHungWriteDoesNotRestoreEndedAttributes(t *testing.T) {
	block := newBlockWithAttributes()
	cache := openWithBlockOnDisk(t, newBlock(newKey("other", 0), newVersion(1, 100)))
	hasStarted, isReleased := make(chan struct{}), make(chan struct{})
	s := cache.disks[0].segments[0]
	s.file = hangingWriter{s.file, isReleased, sync.OnceFunc(func() { close(hasStarted) })}
	var writer sync.WaitGroup
	writer.Go(func() { cache.Put(block, AdmitByPolicy, nil) })
	<-hasStarted
	cache.EndAttributes(block.Key, block.RequestedAt)
	cache.EndAttributes(findCollidingKey(cache, block.Key), block.RequestedAt-1)
	close(isReleased)
	writer.Wait()
	expectAttributesInMemory(t, cache, block, "")
	expectBytesWithoutAttributes(t, cache, block)
}

func TestCopyToMemoryHasAttributesUnlessThoseOfItsKeyHaveEnded(t *testing.T) {
	block := newBlockWithAttributes()
	for _, isOwnKey := range []bool{false, true} {
		cache := openWithBlockOnDisk(t, block)
		ended, expected := findCollidingKey(cache, block.Key), block.Info.Attributes
		if isOwnKey {
			ended, expected = block.Key, ""
		}
		_, release := startHungRead(cache, block)
		cache.EndAttributes(ended, block.RequestedAt)
		release()
		expectAttributesInMemory(t, cache, block, expected)
	}
}

func TestOnlyOtherAttributesOfItsFingerprintContradictABlock(t *testing.T) {
	block := newBlockWithAttributes()
	changed := object.Info{Fingerprint: block.Info.Fingerprint, Attributes: "x-amz-meta-changed: 1\r\n"}
	rewritten := changed
	rewritten.LastModified++
	for _, isInMemory := range []bool{false, true} {
		cache := openCache(t, Config{MemoryLimit: 32 * mebibyte, DiskLimit: 32 * mebibyte})
		cache.Import(block, isInMemory)
		for info, expected := range map[object.Info]bool{block.Info: false, changed: true, rewritten: false} {
			if actual := cache.ContradictsAttributes(block.Key, info); actual != expected {
				t.Errorf("isInMemory=%t: ContradictsAttributes(%+v) = %t, expected %t", isInMemory, info, actual, expected)
			}
		}
	}
}
