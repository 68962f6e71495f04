package blockcache

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// arena is an anonymous mapping. Only the pages that were written take memory.
type arena struct {
	bytes []byte
}

func newArena(size int, _ func(offset, length int) bool) (*arena, error) {
	bytes, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", size, err)
	}
	return &arena{bytes: bytes}, nil
}

// discard returns whole pages to the kernel.
func (a *arena) discard(offset, length int) {
	if err := unix.Madvise(a.bytes[offset:offset+length], unix.MADV_FREE); err != nil {
		panic(fmt.Sprintf("blockcache: madvise(MADV_FREE) of %d bytes at offset %d: %v", length, offset, err))
	}
}

func populatePages([]byte) {}

func requestHugePages([]byte) {}

func (a *arena) close() {
	_ = unix.Munmap(a.bytes) // fails only for a range that is not mapped
}
