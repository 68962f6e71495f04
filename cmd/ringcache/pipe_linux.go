package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// enlargePipe raises a pipe's capacity from 64 KiB to a block, so that its ends wake each other 16 times less often.
// It does nothing to another kind of file, or past the user's limit.
func enlargePipe(file *os.File) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _, _ = unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, 1<<20) })
	}
}
