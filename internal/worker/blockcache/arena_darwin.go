package blockcache

import "golang.org/x/sys/unix"

// discardPages returns whole pages to the kernel. No socket references them, so after a failure they are only reused.
func discardPages(memory []byte, _ bool) { _ = unix.Madvise(memory, unix.MADV_FREE) }

func populatePages([]byte) {}

func requestHugePages([]byte) {}

func refuseHugePages([]byte) {}
