package blockcache

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// discardPages returns whole pages to the kernel. A socket that references one keeps it, and the next write to this range
// gets a new page, so bytes in flight never change. If the call fails, it panics: reusing the range could send one
// object's bytes as another's, and the ring tolerates a crash.
func discardPages(memory []byte, canSharePages bool) {
	if len(memory) == 0 {
		return
	}
	if canSharePages { // This splits the huge pages at both ends. Otherwise their memory stays in use until it is scarce.
		_, _ = unix.Madvise(memory[:pageSize], unix.MADV_COLD), unix.Madvise(memory[len(memory)-pageSize:], unix.MADV_COLD)
	}
	if err := unix.Madvise(memory, unix.MADV_DONTNEED); err != nil {
		panic(fmt.Sprintf("blockcache: madvise(MADV_DONTNEED) of %d bytes: %v", len(memory), err))
	}
}

// populatePages replaces a fault for each page with one call. If the kernel lacks that call, the pages fault as usual.
func populatePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }

// requestHugePages and refuseHugePages do nothing if the kernel has none.
func requestHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
func refuseHugePages(memory []byte)  { _ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) }
