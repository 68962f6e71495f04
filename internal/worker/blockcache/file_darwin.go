package blockcache

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// setCachePolicy turns off the kernel's read-ahead, and the page cache too if isDirect. A file system that refuses either
// only costs time.
func setCachePolicy(file *os.File, isDirect bool) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_RDAHEAD, 0)
	if isDirect {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_NOCACHE, 1)
	}
}

// punchHole is unsupported, because F_PUNCHHOLE takes only whole blocks.
func punchHole(*os.File, int, int) error { return errors.ErrUnsupported }
