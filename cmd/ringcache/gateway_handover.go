package main

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime"
	"syscall"
	"time"
)

// A stopping gateway keeps its port until it exits, since a supervisor starts the next one only then. One that starts earlier
// asks for the port, by connecting to an abstract Unix socket. That exists only while the gateway stops, and only on Linux.

// handoverTimeout bounds the wait for a stopping gateway to close its port.
const handoverTimeout = 10 * time.Second

func getHandoverName(address string) string { return "@ringcache-gateway-" + address }

// listenOrTakeOver listens at address, also if a stopping gateway has it.
func listenOrTakeOver(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if !errors.Is(err, syscall.EADDRINUSE) {
		return listener, err
	}
	if request, err := net.Dial("unix", getHandoverName(address)); err == nil {
		defer request.Close()
		_ = request.SetDeadline(time.Now().Add(handoverTimeout))
		_, _ = io.Copy(io.Discard, request) // Whatever ends it, the next call shows whether the port is free.
	}
	return net.Listen("tcp", address)
}

// offerPort closes listener, which is that of address, when another gateway asks for it before ctx ends.
func offerPort(ctx context.Context, address string, listener net.Listener) {
	if runtime.GOOS != "linux" {
		return
	}
	offer, err := net.Listen("unix", getHandoverName(address))
	if err != nil {
		slog.Warn("the next gateway cannot start before this one has exited", "error", err)
		return
	}
	context.AfterFunc(ctx, func() { offer.Close() })
	go func() {
		if request, err := offer.Accept(); err == nil {
			offer.Close()
			listener.Close()
			request.Close()
			slog.Info("another gateway has taken over the port")
		}
	}()
}
