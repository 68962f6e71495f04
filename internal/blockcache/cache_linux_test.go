package blockcache

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLowerLimitReturnsPagesToTheKernel(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: 64 * mebibyte})
	putBlocks(cache, "small", 20000, 4096)
	for _, limit := range []int64{64 * mebibyte, 16 * mebibyte} {
		cache.SetMemoryLimit(limit)
		status, err := cache.arena.file.Stat()
		if err != nil {
			t.Fatal(err)
		}
		if resident := status.Sys().(*syscall.Stat_t).Blocks * 512; resident > limit || resident < limit*3/4 {
			t.Errorf("%d bytes are resident under a limit of %d", resident, limit)
		}
	}
}

// BenchmarkColdDiskRead reads each block of a disk tier once, in random order, with 32 readers and an empty page cache.
func BenchmarkColdDiskRead(b *testing.B) {
	for name, test := range map[string]struct{ count, size int }{"4KiB": {200_000, 4096}, "1MiB": {3000, mebibyte}} {
		b.Run(name, func(b *testing.B) {
			cache := openCache(b, Config{MemoryLimit: 256 * mebibyte, DiskLimit: 8 << 30})
			putBlocks(cache, "files", test.count, test.size)
			b.SetBytes(int64(test.count * test.size))
			for b.Loop() {
				b.StopTimer()
				for _, s := range cache.disk.segments {
					if s.file.Sync() != nil || unix.Fadvise(int(s.file.Fd()), 0, 0, unix.FADV_DONTNEED) != nil {
						b.Fatal("cannot drop a segment from the page cache")
					}
				}
				numbers := rand.Perm(test.count)
				b.StartTimer()
				var group sync.WaitGroup
				var next atomic.Int64
				for range 32 {
					group.Go(func() {
						for i := next.Add(1) - 1; i < int64(len(numbers)); i = next.Add(1) - 1 {
							hit, ok := cache.GetFromDisk(newKey("files", numbers[i]), newVersion(1, test.size), 0, test.size)
							if !ok {
								b.Error("a block is missing")
								return
							}
							hit.Owner.Release()
						}
					})
				}
				group.Wait()
			}
		})
	}
}
