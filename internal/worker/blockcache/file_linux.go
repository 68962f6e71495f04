package blockcache

import (
	"os"

	"golang.org/x/sys/unix"
)

// setCachePolicy turns off the kernel's read-ahead, and the page cache too if isDirect. A file system that refuses either
// only costs time.
func setCachePolicy(file *os.File, isDirect bool) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	if isDirect {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
}

func punchHole(file *os.File, offset, length int) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(length))
}
