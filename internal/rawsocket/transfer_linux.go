//go:build !race

package rawsocket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// transferNonblocking makes a system call that cannot block, so it does not notify the Go scheduler.
func transferNonblocking(trap uintptr, descriptor int, buffer []byte, flags uintptr) (int, syscall.Errno) {
	address := unsafe.Pointer(unsafe.SliceData(buffer))
	size, _, errno := syscall.RawSyscall6(trap, uintptr(descriptor), uintptr(address), uintptr(len(buffer)), flags, 0, 0)
	return max(int(size), 0), errno
}

// Receive reads from a nonblocking socket.
func Receive(descriptor int, buffer []byte) (int, syscall.Errno) {
	return transferNonblocking(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

// Send writes to a nonblocking socket.
func Send(descriptor int, buffer []byte) (int, syscall.Errno) {
	return transferNonblocking(unix.SYS_SENDTO, descriptor, buffer, unix.MSG_NOSIGNAL)
}
