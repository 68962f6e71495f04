//go:build !linux

package fuse

import "errors"

func readDeviceNumber(string) (uint64, error) { return 0, errors.New("the mount needs Linux") }
