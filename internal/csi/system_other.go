//go:build !linux

package csi

import (
	"errors"
	"log/slog"
	"net"
)

func isPeerVisible(*net.UnixConn) bool { return false }

func bindUnlessBound(string, string, bool, *slog.Logger) error { return errors.ErrUnsupported }

func detachAll(string) error { return errors.ErrUnsupported }
