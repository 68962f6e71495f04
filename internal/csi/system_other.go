//go:build !linux

package csi

import (
	"errors"
	"net"
)

func isPeerVisible(*net.UnixConn) bool { return false }

func bindUnlessBound(string, string) error { return errors.ErrUnsupported }

func detachAll(string) error { return errors.ErrUnsupported }
