package transfer

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const (
	aclAttribute = "system.posix_acl_access"
	// maxACLSize is XATTR_SIZE_MAX.
	maxACLSize = 64 << 10
)

func isMissingACL(err error) bool {
	return errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP)
}

// readACL returns the POSIX ACL of path, or nil if it has none.
func readACL(path string) ([]byte, error) {
	acl := make([]byte, maxACLSize)
	size, err := unix.Lgetxattr(path, aclAttribute, acl)
	if isMissingACL(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return acl[:size], nil
}

// setACL replaces the POSIX ACL of file. If acl is nil, it removes the one that file has inherited from its directory.
func setACL(file *os.File, acl []byte) error {
	if acl != nil {
		return unix.Fsetxattr(int(file.Fd()), aclAttribute, acl, 0)
	}
	if err := unix.Fremovexattr(int(file.Fd()), aclAttribute); !isMissingACL(err) {
		return err
	}
	return nil
}
