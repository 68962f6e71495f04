//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// breakConnections shuts down the mount's connections, and discards the bytes that it has not read.
func (f fixture) breakConnections() {
	processFile, err := unix.PidfdOpen(f.mount.PID(), 0)
	f.check(err)
	defer unix.Close(processFile)
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", f.mount.PID()))
	f.check(err)
	for _, entry := range entries {
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", f.mount.PID(), entry.Name()))
		if !strings.HasPrefix(target, "socket:") {
			continue
		}
		number, _ := strconv.Atoi(entry.Name())
		socket, err := unix.PidfdGetfd(processFile, number, 0)
		if errors.Is(err, unix.EPERM) {
			f.Skip("pidfd_getfd on the mount needs the permission to trace it")
		}
		f.check(err)
		_ = unix.Shutdown(socket, unix.SHUT_RDWR) // fails if the socket is not connected
		for count := 1; count > 0; {
			count, _, _ = unix.Recvfrom(socket, make([]byte, 4096), unix.MSG_DONTWAIT)
		}
		f.check(unix.Close(socket))
	}
}

// syncWithLostReply calls fsync in a, and requires EIO. The mount is paused while the worker finishes the upload of key,
// and loses its connections before it resumes. The store holds the upload as hold says while duringHold runs.
func (f fixture) syncWithLostReply(a *agent, descriptor int, key string, hold emulator.FaultKind, duringHold func()) {
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: hold, Prefix: f.prefix, Operations: []string{"PutObject"}, Count: 1,
	})
	f.check(err)
	f.check(a.encoder.Encode(systemCall{Operation: "fsync", Descriptor: descriptor}))
	f.waitUntil("the store has received the upload", func() bool {
		fault, err := f.control.GetFault(f.Context(), id)
		return err == nil && fault.TriggerCount > 0
	})
	duringHold()
	func() {
		f.mount.Signal(syscall.SIGSTOP)
		defer f.mount.Signal(syscall.SIGCONT)
		f.check(unix.Waitid(unix.P_PID, f.mount.PID(), nil, unix.WSTOPPED|unix.WNOWAIT, nil))
		f.waitForWrites(key)
		f.breakConnections()
	}()
	var result callResult
	f.check(a.decoder.Decode(&result))
	f.checkError(result.Errno, unix.EIO)
}

// waitForWrites ends the faults. A worker runs the writes of a path in order, so this refused one ends after the held one.
func (f fixture) waitForWrites(key string) {
	f.clearFaults()
	f.checkError(f.client.DeleteIf(f.Context(), f.getObjectPath(key), object.WriteConditions{IfMatch: `"0"`}), object.ErrPreconditionFailed)
}

func testAppendAfterLostReply(f fixture) {
	f = f.startOwnMount()
	a := f.newAgent()
	f.put("log", []byte("1"))
	descriptor := f.openInAgent(a, "log", unix.O_WRONLY|unix.O_APPEND)
	f.writeInAgent(a, descriptor, "2")
	f.syncWithLostReply(a, descriptor, "log", emulator.FaultHoldResponse, func() {})
	f.writeInAgent(a, descriptor, "3")
	f.closeInAgent(a, descriptor, 0)
	f.checkContent("log", "123")
}

// A version that precedes the upload is another client's, whatever the lost reply was.
func testEqualAppendBeforeLostReply(f fixture) {
	f = f.startOwnMount()
	a := f.newAgent()
	f.put("log", []byte("1"))
	descriptor := f.openInAgent(a, "log", unix.O_WRONLY|unix.O_APPEND)
	f.writeInAgent(a, descriptor, "+")
	f.syncWithLostReply(a, descriptor, "log", emulator.FaultHoldRequest, func() { f.putDirectly("log", "1+") })
	f.closeInAgent(a, descriptor, unix.EIO)
	f.checkContent("log", "1+")
}

func testEqualDirectAppend(f fixture) {
	a := f.newAgent()
	f.put("log", []byte("1"))
	descriptor := f.openInAgent(a, "log", unix.O_WRONLY|unix.O_APPEND)
	f.writeInAgent(a, descriptor, "+")
	f.addFault(emulator.FaultError, 0, "PutObject")
	f.checkCall(a, systemCall{Operation: "fsync", Descriptor: descriptor}, unix.EIO)
	f.clearFaults()
	f.putDirectly("log", "1+")
	f.closeInAgent(a, descriptor, unix.EIO)
	f.checkContent("log", "1+")
}

// The ID is left out where it would exceed the store's limit.
func testAppendWithFullMetadata(f fixture) {
	attributes := object.Attributes("content-type: text/plain\r\nx-amz-meta-a: " + strings.Repeat("x", 2047) + "\r\n")
	_, err := f.client.Put(f.Context(), f.getObjectPath("log"), []byte("1"), object.PutOptions{Attributes: attributes})
	f.check(err)
	f.runShell("printf 2 >> log")
	f.checkContent("log", "12")
	info, err := f.direct.Head(f.Context(), f.getObjectPath("log"))
	f.check(err)
	f.checkEqual("the attributes", string(info.Attributes), string(attributes))
}
