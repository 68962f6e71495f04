//go:build !linux

package fuse

import (
	"errors"
	"os"
)

var errNeedsLinux = errors.New("the mount needs Linux")

func readDeviceNumber(string) (uint64, error) { return 0, errNeedsLinux }

func openPathOnly(string) (*os.File, error) { return nil, errNeedsLinux }
