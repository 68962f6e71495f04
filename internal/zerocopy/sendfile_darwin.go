package zerocopy

import (
	"errors"
	"syscall"
)

// sendFile is never reached: macOS has no memory files to register.
func sendFile(syscall.RawConn, []byte, int, int64, int) (int, error) { return 0, errors.ErrUnsupported }
