package zerocopy

import (
	"errors"
	"syscall"
)

// canSendByReference is false, because macOS has no splice.
func canSendByReference(syscall.RawConn) bool { return false }

func sendByReference(syscall.RawConn, []byte, []byte, bool) (int, error) {
	return 0, errors.ErrUnsupported
}
