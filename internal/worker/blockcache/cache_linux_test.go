package blockcache

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/system/zerocopy"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

func countResidentBytes(t *testing.T, cache *Cache) (byteCount int64) {
	memory := cache.arena.bytes
	pages := make([]byte, len(memory)/pageSize)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for _, flags := range pages {
		byteCount += int64(flags&1) * int64(pageSize)
	}
	return byteCount
}

func TestLowerLimitReturnsPagesToTheKernel(t *testing.T) {
	for _, configuredLimit := range []int64{64 * mebibyte, minHugePageLimit} {
		for _, size := range []int{4096, 225_000, 250_000, 600_000, mebibyte} {
			cache := openCache(t, Config{MemoryLimit: configuredLimit})
			cache.SetMemoryLimit(64 * mebibyte)
			putBlocks(cache, "files", 72*mebibyte/size, size)
			for _, limit := range []int64{64 * mebibyte, 40 * mebibyte, 16 * mebibyte} {
				cache.SetMemoryLimit(limit)
				minResident := limit * 3 / 4
				if cache.slotPool.hasHugePages() && limit == 16*mebibyte { // The reserve for open segments is half of this limit.
					minResident = limit / 2 * 3 / 4
				}
				if resident := countResidentBytes(t, cache); resident > limit || resident < minResident {
					t.Errorf("blocks of %d bytes: %d bytes are resident under a limit of %d (configured: %d)", size, resident, limit, configuredLimit)
				}
			}
		}
	}
}

func TestBytesInASocketOutliveTheReuseOfTheirExtent(t *testing.T) {
	const sentLength = 128 * kibibyte
	expectNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	expectNoError(err)
	defer listener.Close()
	sender, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	expectNoError(err)
	defer sender.Close()
	receiver, err := listener.Accept()
	expectNoError(err)
	defer receiver.Close()
	socket, err := sender.SyscallConn()
	expectNoError(err)
	expectNoError(socket.Control(func(descriptor uintptr) {
		expectNoError(unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
	}))

	cache, key, version := openCache(t, Config{MemoryLimit: 512 * mebibyte}), newKey("sent", 0), newVersion(1, mebibyte)
	cache.Put(newBlock(key, version), AdmitByPolicy, nil)
	hit, _ := cache.TryGet(key, version, 0, sentLength)
	for isHandled := false; !isHandled; {
		_, isHandled, err = (&zerocopy.Writer{Socket: socket}).TryWrite([]byte("head"), hit.Data, false)
		expectNoError(err)
	}
	hit.Owner.Release()
	expectNoError(cache.Evict(t.Context(), func(Key) bool { return true }, func(Residence) {}))
	putBlocks(cache, "other", 1, mebibyte)
	if dataset.Verify(hit.Data[4096:], getSeed(key, version), 4096) == nil {
		t.Fatal("the extent was neither reused nor discarded")
	}

	received := make([]byte, len("head")+sentLength)
	_, err = io.ReadFull(receiver, received)
	expectNoError(err)
	if err := dataset.Verify(received[len("head"):], getSeed(key, version), 0); err != nil || string(received[:len("head")]) != "head" {
		t.Errorf("the received bytes are not those that were sent: %v", err)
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
				for _, s := range cache.disks[0].segments {
					if file := s.file.(*os.File); file.Sync() != nil || unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) != nil {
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
