package zerocopy

import (
	"cmp"
	"io"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// isPaced reports whether socket uses BBR, under which sending by reference costs more CPU than a copy
// (journal/large-reads.md).
func isPaced(socket syscall.RawConn) bool {
	var name string
	// If either call fails, so does the write.
	_ = socket.Control(func(descriptor uintptr) {
		name, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	return strings.HasPrefix(name, "bbr")
}

func sendFile(socket syscall.RawConn, head []byte, file int, offset int64, length int) (total int, err error) {
	waitErr := socket.Write(func(descriptor uintptr) (isDone bool) {
		for err == nil && total < len(head)+length {
			var count int
			if total < len(head) {
				count, err = unix.SendmsgN(int(descriptor), head[total:], nil, nil, unix.MSG_MORE|unix.MSG_NOSIGNAL)
			} else if count, err = unix.Sendfile(int(descriptor), file, &offset, len(head)+length-total); count == 0 && err == nil {
				err = io.ErrUnexpectedEOF
			}
			switch total += max(count, 0); err { //nolint:errorlint // system calls return a bare Errno
			case unix.EAGAIN:
				err = nil
				return false
			case unix.EINTR:
				err = nil
			}
		}
		return true
	})
	return total, cmp.Or(waitErr, os.NewSyscallError("sendfile", err))
}
