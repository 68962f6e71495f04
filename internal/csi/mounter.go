package csi

import (
	"context"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/loxbridge/ringcache/internal/clock"
)

const acceptRetryDelay = 100 * time.Millisecond

// RunMounter runs this executable with arguments for each connection to the mounter's socket, which becomes its standard input. They must
// lead to ServeMount. When ctx ends, it stops those processes and waits for them.
//
// The end of its container ends every mount of the node, so it parses nothing and returns on no later error.
func RunMounter(ctx context.Context, directory StateDirectory, arguments []string, logger *slog.Logger) error {
	listener, err := listenOnSocket(directory.getMounterSocket())
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	logger.Info("CSI mounter started", "socket", directory.getMounterSocket())
	var processes sync.WaitGroup
	defer processes.Wait()
	for ctx.Err() == nil {
		connection, err := listener.AcceptUnix()
		if err != nil {
			if clock.Sleep(ctx, acceptRetryDelay) == nil {
				logger.Warn("cannot accept a connection", "error", err)
			}
			continue
		}
		command, err := startMountProcess(ctx, connection, arguments)
		if err != nil {
			sendResponse(connection, status.Errorf(codes.ResourceExhausted, "cannot start a mount process: %v", err))
			continue
		}
		_ = connection.Close()
		processes.Go(func() {
			if _ = command.Wait(); !command.ProcessState.Success() {
				logger.Error("a mount process has failed", "pid", command.Process.Pid, "state", command.ProcessState.String())
			}
		})
	}
	return nil
}

func startMountProcess(ctx context.Context, connection *net.UnixConn, arguments []string) (*exec.Cmd, error) {
	file, err := connection.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	command := exec.CommandContext(ctx, "/proc/self/exe", arguments...)
	command.Args[0], command.Stdin, command.Stderr = os.Args[0], file, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	// A terminal's signal must not reach the process as well, since a second one ends it at once.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command, command.Start()
}
