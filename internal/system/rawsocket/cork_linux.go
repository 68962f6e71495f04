package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// setCork makes the kernel send only full packets, until it is called with false. It fails only with the connection.
func (c *Conn) setCork(isCorked bool) {
	var value int32
	if isCorked {
		value = 1
	}
	_ = c.raw.Control(func(descriptor uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_CORK, uintptr(unsafe.Pointer(&value)), 4, 0)
	})
}
