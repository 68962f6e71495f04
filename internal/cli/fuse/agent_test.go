//go:build fuse

package fuse_test

import (
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// agentVariable makes the test binary an agent: a process that makes the system calls of the differential test. Its
// value is the test's socket.
const agentVariable = "RINGCACHE_TEST_AGENT_SOCKET"

// systemCall is one call of an agent.
type systemCall struct {
	Operation           string
	Root, Name, NewName string
	Descriptor, Flags   int
	Offset, Length      int64
	Data                string
	// Inherited are the descriptors that a child gets, under the same numbers.
	Inherited []int
}

type callResult struct {
	Errno  syscall.Errno
	Number int
	Data   string
}

// agentMapping is an agent's shared mapping.
var agentMapping []byte

func TestMain(m *testing.M) {
	socket := os.Getenv(agentVariable)
	if socket == "" {
		os.Exit(m.Run())
	}
	connection, err := net.Dial("unix", socket)
	if err != nil {
		panic(err)
	}
	for decoder, encoder := gob.NewDecoder(connection), gob.NewEncoder(connection); ; {
		var call systemCall
		if decoder.Decode(&call) != nil || encoder.Encode(call.execute()) != nil {
			return
		}
	}
}

func startAgent(socket string, inherited []int) (pid int, err error) {
	files := []uintptr{0, 1, 2}
	for _, descriptor := range inherited {
		for len(files) <= descriptor {
			files = append(files, ^uintptr(0))
		}
		files[descriptor] = uintptr(descriptor)
	}
	environment := []string{agentVariable + "=" + socket, "GOMAXPROCS=1"}
	return syscall.ForkExec("/proc/self/exe", os.Args[:1], &syscall.ProcAttr{Env: environment, Files: files})
}

func (c systemCall) execute() (result callResult) {
	var err error
	path := filepath.Join(c.Root, c.Name)
	lock := &unix.Flock_t{Type: int16(c.Flags), Start: c.Offset, Len: c.Length}
	switch c.Operation {
	case "open":
		result.Number, err = unix.Open(path, c.Flags|unix.O_CLOEXEC, 0o644)
	case "dup":
		result.Number, err = unix.FcntlInt(uintptr(c.Descriptor), unix.F_DUPFD_CLOEXEC, 0)
	case "fork":
		result.Number, err = startAgent(os.Getenv(agentVariable), c.Inherited)
	case "close":
		err = unix.Close(c.Descriptor)
	case "fsync":
		err = unix.Fsync(c.Descriptor)
	case "read":
		buffer := make([]byte, 4096)
		result.Number, err = unix.Pread(c.Descriptor, buffer, 0)
		result.Data = string(buffer[:max(result.Number, 0)])
	case "write":
		result.Number, err = unix.Write(c.Descriptor, []byte(c.Data))
	case "pwrite":
		result.Number, err = unix.Pwrite(c.Descriptor, []byte(c.Data), c.Offset)
	case "fstat":
		var status unix.Stat_t
		err = unix.Fstat(c.Descriptor, &status)
		result.Number = int(status.Size)
	case "ftruncate":
		err = unix.Ftruncate(c.Descriptor, c.Length)
	case "truncate":
		err = unix.Truncate(path, c.Length)
	case "rename":
		err = unix.Rename(path, filepath.Join(c.Root, c.NewName))
	case "unlink":
		err = unix.Unlink(path)
	case "flock":
		err = unix.Flock(c.Descriptor, c.Flags|unix.LOCK_NB)
	case "process lock":
		err = unix.FcntlFlock(uintptr(c.Descriptor), unix.F_SETLK, lock)
	case "description lock":
		err = unix.FcntlFlock(uintptr(c.Descriptor), unix.F_OFD_SETLK, lock)
	case "mmap":
		agentMapping, err = unix.Mmap(c.Descriptor, 0, int(c.Length), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	case "increment":
		// The exit after a SIGBUS prints no stack trace.
		debug.SetPanicOnFault(true)
		defer func() {
			if recover() != nil {
				os.Exit(1)
			}
		}()
		for range c.Length {
			agentMapping[c.Offset]++
		}
	case "bind":
		if result.Number, err = unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err == nil {
			err = unix.Bind(result.Number, &unix.SockaddrUnix{Name: c.Data})
		}
	case "send":
		if result.Number, err = unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err == nil {
			err = unix.Sendmsg(result.Number, []byte{0}, unix.UnixRights(c.Descriptor), &unix.SockaddrUnix{Name: c.Data}, 0)
		}
	case "receive":
		_, _, _, _, err = unix.Recvmsg(c.Descriptor, make([]byte, 1), make([]byte, unix.CmsgSpace(4)), 0)
	case "munmap":
		err = unix.Munmap(agentMapping)
	default:
		panic("unknown operation " + c.Operation)
	}
	result.Errno, _ = errors.AsType[syscall.Errno](err)
	return result
}

// agent is the test's end of an agent process.
type agent struct {
	pid         int
	connection  net.Conn
	encoder     *gob.Encoder
	decoder     *gob.Decoder
	processFile int
	// listener accepts the agent's children.
	listener  net.Listener
	hasExited bool
}

func (f fixture) acceptAgent(listener net.Listener, pid int) *agent {
	connection, err := listener.Accept()
	processFile, openErr := unix.PidfdOpen(pid, 0)
	f.check(errors.Join(err, openErr))
	return &agent{pid, connection, gob.NewEncoder(connection), gob.NewDecoder(connection), processFile, listener, false}
}

var lastSocketNumber atomic.Int64

func (f fixture) listenForAgents() net.Listener {
	listener, err := net.Listen("unix", fmt.Sprint("@ringcache-test-", os.Getpid(), "-", lastSocketNumber.Add(1)))
	f.check(err)
	f.Cleanup(func() { _ = listener.Close() })
	return listener
}

// newAgent starts a process whose descriptors, unlike the test's, no subprocess of a parallel test inherits.
func (f fixture) newAgent() *agent {
	listener := f.listenForAgents()
	pid, err := startAgent(listener.Addr().String(), nil)
	f.check(err)
	a := f.acceptAgent(listener, pid)
	f.Cleanup(a.exit)
	return a
}

func (f fixture) forkAgent(parent *agent, inherited ...int) *agent {
	child := f.acceptAgent(parent.listener, f.checkCall(parent, systemCall{Operation: "fork", Inherited: inherited}, 0))
	f.Cleanup(child.exit)
	return child
}

func (a *agent) call(call systemCall) (result callResult, err error) {
	err = errors.Join(a.encoder.Encode(call), a.decoder.Decode(&result))
	return result, err
}

func (f fixture) callAgent(a *agent, call systemCall) callResult {
	result, err := a.call(call)
	f.check(err)
	return result
}

// checkCall makes a call under the fixture's root, and returns its result.
func (f fixture) checkCall(a *agent, call systemCall, expected syscall.Errno) int {
	f.Helper()
	call.Root = f.root
	result := f.callAgent(a, call)
	f.checkError(result.Errno, expected)
	return result.Number
}

func (f fixture) openInAgent(a *agent, key string, flags int) int {
	f.Helper()
	return f.checkCall(a, systemCall{Operation: "open", Name: key, Flags: flags}, 0)
}

func (f fixture) writeInAgent(a *agent, descriptor int, data string) {
	f.Helper()
	f.checkCall(a, systemCall{Operation: "write", Descriptor: descriptor, Data: data}, 0)
}

func (f fixture) closeInAgent(a *agent, descriptor int, expected syscall.Errno) {
	f.Helper()
	f.checkCall(a, systemCall{Operation: "close", Descriptor: descriptor}, expected)
}

// kill is exit by SIGKILL.
func (a *agent) kill() error {
	defer a.exit()
	return unix.PidfdSendSignal(a.processFile, unix.SIGKILL, nil, 0)
}

// exit returns once the kernel has closed the agent's descriptors.
func (a *agent) exit() {
	if a.hasExited {
		return
	}
	a.hasExited = true
	_ = a.connection.Close()
	for readyCount := 0; readyCount != 1; {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(a.processFile), Events: unix.POLLIN}}, -1)
	}
	_ = unix.Waitid(unix.P_PIDFD, a.processFile, nil, unix.WEXITED, nil) // fails for a child of another agent
	_ = unix.Close(a.processFile)
}
