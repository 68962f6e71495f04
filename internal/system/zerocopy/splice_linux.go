package zerocopy

import (
	"cmp"
	"os"
	"strings"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pipeSize is the default limit of an unprivileged process.
const pipeSize, maxIdlePipeCount = 1 << 20, 16

// canSendByReference is false under BBR, where a copy costs less CPU time (journal/large-reads.md).
func canSendByReference(socket syscall.RawConn) bool {
	var name string
	// If either call fails, so does the write.
	_ = socket.Control(func(descriptor uintptr) {
		name, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	return !strings.HasPrefix(name, "bbr")
}

// pipe has the descriptors for reading and for writing. It is empty between two calls of spliceOnce.
type pipe [2]int

var (
	idlePipes = make(chan pipe, maxIdlePipeCount)
	// getNullDevice returns -1 after an error, so that a splice to it fails.
	getNullDevice = sync.OnceValue(func() int {
		descriptor, _ := unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0)
		return descriptor
	})
)

func acquirePipe() (p pipe, ok bool) {
	select {
	case p = <-idlePipes:
		return p, true
	default:
	}
	if unix.Pipe2(p[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		return p, false
	}
	_, _ = unix.FcntlInt(uintptr(p[1]), unix.F_SETPIPE_SZ, pipeSize) // A smaller pipe only takes more calls.
	return p, true
}

// release drops the remainingLength bytes in p, so that a slow reader holds no pipe.
func (p pipe) release(remainingLength int) {
	if remainingLength > 0 {
		count, _ := splice(p[0], getNullDevice(), remainingLength, 0, false)
		remainingLength -= count
	}
	if remainingLength == 0 {
		select {
		case idlePipes <- p:
			return
		default:
		}
	}
	_, _ = unix.Close(p[0]), unix.Close(p[1])
}

func splice(source, destination, length int, flags uintptr, canHandOff bool) (int, syscall.Errno) {
	call := syscall.RawSyscall6
	if canHandOff {
		call = syscall.Syscall6
	}
	count, _, errno := call(unix.SYS_SPLICE, uintptr(source), 0, uintptr(destination), 0, uintptr(length), flags|unix.SPLICE_F_NONBLOCK)
	return max(int(count), 0), errno
}

func sendCopy(socket int, data []byte, flags uintptr) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(socket),
		uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags|unix.MSG_NOSIGNAL, 0, 0)
	return max(int(count), 0), errno
}

// spliceOnce sends the start of data. It copies if it gets no pipe, or if a sandbox refuses vmsplice.
func spliceOnce(socket int, data []byte, canHandOff bool) (int, syscall.Errno) {
	p, ok := acquirePipe()
	if !ok {
		return sendCopy(socket, data, 0)
	}
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	length, _, errno := syscall.RawSyscall6(unix.SYS_VMSPLICE, uintptr(p[1]), uintptr(unsafe.Pointer(&vector)), 1, unix.SPLICE_F_NONBLOCK, 0, 0)
	if errno != 0 {
		p.release(0)
		return sendCopy(socket, data, 0)
	}
	var flags uintptr
	if int(length) < len(data) {
		flags = unix.SPLICE_F_MORE
	}
	count, errno := splice(p[0], socket, int(length), flags, canHandOff)
	p.release(int(length) - count)
	return count, errno
}

// sendByReference can make raw system calls, because the socket and the pipe are nonblocking.
func sendByReference(socket syscall.RawConn, head, data []byte, canHandOff bool) (total int, err error) {
	waitErr := socket.Write(func(descriptor uintptr) (isDone bool) {
		for err == nil && total < len(head)+len(data) {
			var count int
			var errno syscall.Errno
			if total < len(head) {
				count, errno = sendCopy(int(descriptor), head[total:], unix.MSG_MORE)
			} else {
				count, errno = spliceOnce(int(descriptor), data[total-len(head):], canHandOff)
			}
			if total += count; errno == unix.EAGAIN {
				return false
			} else if errno != 0 && errno != unix.EINTR {
				err = errno
			}
		}
		return true
	})
	return total, cmp.Or(waitErr, os.NewSyscallError("splice", err))
}
