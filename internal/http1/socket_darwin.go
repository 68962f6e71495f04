package http1

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

const pollHangup = unix.POLLHUP

func convertResult(size int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return max(size, 0), errno
}

func receiveNonblocking(descriptor int, buffer []byte) (int, syscall.Errno) {
	return convertResult(syscall.Read(descriptor, buffer))
}

func sendNonblocking(descriptor int, buffer []byte) (int, syscall.Errno) {
	return convertResult(syscall.Write(descriptor, buffer))
}
