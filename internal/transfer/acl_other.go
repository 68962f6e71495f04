//go:build !linux

package transfer

import "os"

// Only the POSIX ACLs of Linux are copied.

func readACL(string) ([]byte, error) { return nil, nil }

func setACL(*os.File, []byte) error { return nil }
