package localcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Process is a child process that can be signalled and started again. It never outlives its parent.
// Its exported fields may be changed while it is not running.
type Process struct {
	Name      string
	Binary    string
	Arguments []string
	// Environment is added to the parent's environment.
	Environment []string
	// LogPath is the file to which standard output and standard error are appended.
	LogPath string
	// ReadyURL answers 200 once the process serves.
	ReadyURL string

	logger  *slog.Logger // nil if an unready process is not reported
	mu      sync.Mutex
	current *execution
}

// execution is one run of a Process.
type execution struct {
	process *os.Process
	exited  chan struct{}
	err     error // valid once exited is closed
}

func (p *Process) getExecution() *execution {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current == nil {
		p.current = &execution{exited: make(chan struct{})}
		close(p.current.exited)
	}
	return p.current
}

// Start starts the process and does not wait until it is ready.
func (p *Process) Start() error {
	if p.IsRunning() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.Binary, p.Arguments...)
	command.Env = append(os.Environ(), p.Environment...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = getProcessAttributes()

	started := make(chan error)
	run := &execution{exited: make(chan struct{})}
	go func() {
		// The parent-death signal fires when the forking thread exits, so the thread is held until the child exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			run.err = command.Wait()
			close(run.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	run.process = command.Process
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current = run
	return nil
}

// PID returns the process ID of the latest run, or 0.
func (p *Process) PID() int {
	if process := p.getExecution().process; process != nil {
		return process.Pid
	}
	return 0
}

// Exited returns a channel that is closed when the latest run has exited.
func (p *Process) Exited() <-chan struct{} { return p.getExecution().exited }

// IsRunning reports whether the process has started and not exited.
func (p *Process) IsRunning() bool {
	select {
	case <-p.Exited():
		return false
	default:
		return true
	}
}

// Wait waits until the latest run has exited, and returns nil for exit status 0.
func (p *Process) Wait() error {
	run := p.getExecution()
	<-run.exited
	return run.err
}

// Signal sends a signal. It does nothing if the process is not running.
func (p *Process) Signal(signal syscall.Signal) {
	if process := p.getExecution().process; process != nil {
		_ = process.Signal(signal) // The only possible error is os.ErrProcessDone.
	}
}

// Pause sends SIGSTOP and waits until it has taken effect. On a busy machine, a process can still answer requests
// after the signal was sent.
func (p *Process) Pause() {
	p.Signal(syscall.SIGSTOP)
	if p.IsRunning() {
		waitUntilStopped(p.PID())
	}
}

// Resume sends SIGCONT.
func (p *Process) Resume() { p.Signal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.Exited()
}

// Stop sends SIGTERM, then SIGKILL if ctx ends first, and returns the result of Wait.
func (p *Process) Stop(ctx context.Context) error {
	p.Signal(syscall.SIGTERM)
	p.Resume()
	select {
	case <-p.Exited():
	case <-ctx.Done():
		p.Kill()
	}
	return p.Wait()
}

// Restart kills the process if it is running, starts it and waits until it is ready.
func (p *Process) Restart(ctx context.Context) error {
	p.Kill()
	if err := p.Start(); err != nil {
		return err
	}
	return p.WaitUntilReady(ctx)
}

var probeClient = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// unreadyReportInterval is above the 16 s for which workers can wait after a crash of all.
const unreadyReportInterval = 20 * time.Second

// WaitUntilReady polls ReadyURL. If the process exits or ctx ends first, the error includes the end of the log.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	reports := time.Tick(unreadyReportInterval)
	for interval := 5 * time.Millisecond; ; interval = min(2*interval, 100*time.Millisecond) {
		if response, err := probeClient.Get(p.ReadyURL); err == nil {
			_ = response.Body.Close()
			if response.StatusCode == http.StatusOK && p.IsRunning() {
				return nil
			}
		}
		select {
		case <-time.After(interval):
		case <-reports:
			if p.logger != nil {
				lines := strings.Split(strings.TrimSpace(p.ReadLogTail(4096)), "\n")
				p.logger.Warn("process is not ready", "name", p.Name, "log", p.LogPath, "last_lines", strings.Join(lines[max(0, len(lines)-2):], "\n"))
			}
		case <-p.Exited():
			return errors.Join(fmt.Errorf("%s exited before it was ready; %s ends with:\n%s",
				p.Name, p.LogPath, p.ReadLogTail(2048)), p.Wait())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w; %s ends with:\n%s", p.Name, ctx.Err(), p.LogPath, p.ReadLogTail(2048))
		}
	}
}

// ReadLogTail returns at most the last byteCount bytes of the log.
func (p *Process) ReadLogTail(byteCount int) string {
	log, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(log[max(0, len(log)-byteCount):])
}
