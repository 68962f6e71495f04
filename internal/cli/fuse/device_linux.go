package fuse

import (
	"os"

	"golang.org/x/sys/unix"
)

// readDeviceNumber identifies the file system at path. It sends no request to a FUSE server, which may not answer.
func readDeviceNumber(path string) (uint64, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return 0, &os.PathError{Op: "statx", Path: path, Err: err}
	}
	return unix.Mkdev(status.Dev_major, status.Dev_minor), nil
}

// ReadDeviceNumber is readDeviceNumber, for callers that bind a mount elsewhere.
func ReadDeviceNumber(path string) (uint64, error) { return readDeviceNumber(path) }

// openPathOnly returns a reference to path. Like readDeviceNumber, it sends no request.
func openPathOnly(path string) (*os.File, error) { return os.OpenFile(path, unix.O_PATH, 0) }
