package writecache

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func TestSpoolFileReadsAnyRange(t *testing.T) {
	generator := rand.NewChaCha8([32]byte{})
	random := rand.New(generator)
	for _, size := range []int{1, checksumChunkSize, 4*checksumChunkSize + 17} {
		content, file := make([]byte, size), must.Get(CreateSpoolFile(t.TempDir()))
		defer file.Release()
		must.Get(generator.Read(content))
		for offset := 0; offset < size; {
			offset += must.Get(file.Write(content[offset : offset+1+random.IntN(size-offset)]))
		}
		for range 200 {
			offset, actual := random.IntN(size), make([]byte, random.IntN(size+2))
			if random.IntN(2) == 0 {
				offset -= offset % checksumChunkSize
			}
			count, err := file.ReadAt(actual, int64(offset))
			if expected := content[offset:min(offset+len(actual), size)]; !bytes.Equal(actual[:count], expected) || (err == io.EOF) != (count < len(actual)) { //nolint:errorlint // io.ReaderAt returns it unwrapped.
				t.Fatalf("a read of %d bytes at offset %d of %d returned %d bytes and error %v", len(actual), offset, size, count, err)
			}
		}
	}
}

func TestDamagedPartIsNotCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		parts := []object.Part{f.recordPart(1, newETag(1), 1), f.recordPart(2, newETag(2), 2)}
		synctest.Wait()
		file := f.staging.byAge.Back().Value.(*stagedBody).body.Content.(*SpoolFile)
		must.Get(file.Raw.WriteAt([]byte{0}, partSize-1))
		f.RecordCompletion(t.Context(), upload, parts, object.ComputeMultipartETag(parts))
		f.expectCached(upload.Path, newContent(1, 2)[:native.BlockSize])
	})
}

func TestEraseFreesStagedBodiesOfItsPaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var isReleased atomic.Bool
		body := f.newBody(1)
		body.IsInMemory, body.Release = false, func() { time.Sleep(time.Second); isReleased.Store(true) }
		f.RecordPart(t.Context(), upload, 1, newETag(1), body)
		f.RecordPart(t.Context(), object.Upload{Path: "bucket/other"}, 1, newETag(2), f.newBody(2))
		synctest.Wait()
		f.Erase(t.Context(), func(path object.Path) bool { return path == upload.Path })
		if !isReleased.Load() {
			t.Error("Erase returned before the part was freed")
		}
		f.expectStagedCount(1)
	})
}

// A later write of the path, or a failed owner of a block, leaves the body of a PUT unread.
func TestUnreadBodyLeavesMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		id := f.staging.add(t.Context(), upload.Path, f.newBody(1, 2), 0)
		time.Sleep(memoryRetention)
		synctest.Wait()
		if count := f.releaseCount.Load(); count != 1 {
			t.Errorf("%d bodies have left memory, expected 1", count)
		}
		actual := make([]byte, 2*partSize)
		if err := f.staging.read(id, actual, 0); err != nil || !bytes.Equal(actual, newContent(1, 2)) {
			t.Errorf("the read returned other bytes, and error %v", err)
		}
	})
}

func TestStalledMemoryDelaysOnlyOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startedAt := newFixture(t), time.Now()
		f.staging.memory.TryAcquire(f.staging.memoryLimit) // as bodies do whose files hang
		for number := 1; number <= 3; number++ {
			f.recordPart(number, newETag(1), 1)
		}
		if delay := time.Since(startedAt); delay != memoryTimeout {
			t.Errorf("3 parts were delayed by %v, expected %v", delay, memoryTimeout)
		}
		f.staging.memory.Release(f.staging.memoryLimit)
		f.recordPart(4, newETag(1), 1)
		f.expectStagedCount(1)
	})
}
