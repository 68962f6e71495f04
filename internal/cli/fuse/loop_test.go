//go:build fuse && linux

package fuse_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

// countReadCalls returns how many system calls the mount has made to read.
func (f fixture) countReadCalls() (count int) {
	f.Helper()
	var byteCount int64
	_, err := fmt.Sscanf(f.readFile(fmt.Sprintf("/proc/%d/io", f.mount.PID())), "rchar: %d\nwchar: %d\nsyscr: %d", &byteCount, &byteCount, &count)
	f.check(err)
	return count
}

func TestSignalDuringReadIsReceivedOnce(t *testing.T) {
	longtest.Require(t)
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.putDirectly("f", "content")
	file := f.open("f", os.O_RDONLY|syscall.O_DIRECT)
	id := f.delayRequests("f", "GetObject", 0)
	threadID := make(chan int)
	var group errgroup.Group
	group.Go(func() error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID <- syscall.Gettid()
		_, err := file.Read(make([]byte, 4096))
		return err
	})
	reader := <-threadID
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	countBefore := f.countReadCalls()
	f.check(syscall.Tgkill(os.Getpid(), reader, syscall.SIGURG))
	time.Sleep(500 * time.Millisecond)
	count := f.countReadCalls() - countBefore
	f.clearFaults()
	f.check(group.Wait())
	if count > 100 {
		t.Errorf("the mount has made %d read calls after one signal, expected at most 100", count)
	}
}

// A parent that serves a file system of its own can leak that descriptor.
func TestMountIgnoresInheritedDevice(t *testing.T) {
	longtest.Require(t)
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t)
	device, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	f.check(err)
	inherited, err := unix.FcntlInt(uintptr(device), unix.F_DUPFD, 100) // It sorts first in /proc/self/fd.
	f.check(errors.Join(err, syscall.Close(device)))
	defer syscall.Close(inherited)
	f = f.startMount()
	f.put("f", []byte("content"))
	f.checkMounted("f", "content")
}
