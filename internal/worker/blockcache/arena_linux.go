package blockcache

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/system/zerocopy"
)

// arena is a mapped memory file. Only the pages that were written take memory.
type arena struct {
	bytes      []byte
	file       *os.File
	unregister func()
}

// newArena lets sockets send by reference the ranges for which claim returns true.
func newArena(size int, claim func(offset, length int) bool) (*arena, error) {
	descriptor, err := unix.MemfdCreate("ringcache-blocks", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("memfd_create: %w", err)
	}
	a := &arena{file: os.NewFile(uintptr(descriptor), "ringcache-blocks")}
	if err = a.file.Truncate(int64(size)); err == nil {
		a.bytes, err = unix.Mmap(descriptor, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_NORESERVE)
	}
	if err != nil {
		a.file.Close()
		return nil, fmt.Errorf("map %d bytes: %w", size, err)
	}
	if err := unix.Madvise(a.bytes[:os.Getpagesize()], unix.MADV_REMOVE); err != nil {
		_ = unix.Munmap(a.bytes) // fails only for a range that is not mapped
		a.file.Close()
		return nil, fmt.Errorf("the kernel or a sandbox refuses madvise(MADV_REMOVE), which frees evicted blocks: %w", err)
	}
	// Discarding a part of a huge page that a socket references would zero it in place.
	_ = unix.Madvise(a.bytes, unix.MADV_NOHUGEPAGE) // fails only if the kernel has no huge pages
	a.unregister = zerocopy.Register(&zerocopy.Mapping{Bytes: a.bytes, Descriptor: descriptor, Claim: claim})
	return a, nil
}

// discard returns whole pages to the kernel. A socket that references one keeps it, and the next write to this range
// gets a new page, so bytes in flight never change. newArena has checked that the call works. If it fails later, it
// panics: reusing the range could send one object's bytes as another's, and the ring tolerates a crash.
func (a *arena) discard(offset, length int) {
	if err := unix.Madvise(a.bytes[offset:offset+length], unix.MADV_REMOVE); err != nil {
		panic(fmt.Sprintf("blockcache: madvise(MADV_REMOVE) of %d bytes at offset %d: %v", length, offset, err))
	}
}

// populatePages replaces a fault for each page with one call. If the kernel lacks that call, the pages fault as usual.
func populatePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }

// requestHugePages does nothing if the kernel has none.
func requestHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

func (a *arena) close() {
	a.unregister()
	_ = unix.Munmap(a.bytes) // fails only for a range that is not mapped
	a.file.Close()
}
