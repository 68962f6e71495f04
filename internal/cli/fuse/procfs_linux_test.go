package fuse

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// The clock of synctest advances only while the search waits for its turn, so the load of the host has no effect.
func TestOnlyOneReceiverSearchRunsAtATime(t *testing.T) {
	reader, writer, err := os.Pipe()
	nativetest.Check(t, err)
	defer reader.Close()
	defer writer.Close()
	info, err := writer.Stat()
	nativetest.Check(t, err)
	device, err := readDeviceNumber(fmt.Sprint("/proc/self/fd/", writer.Fd()))
	nativetest.Check(t, err)
	open := openDescription{
		opener: process{os.Getpid(), processRunning}, inodeNumber: info.Sys().(*syscall.Stat_t).Ino, accessMode: syscall.O_WRONLY, device: device,
	}
	synctest.Test(t, func(t *testing.T) {
		table := newProcessTable().(procTable)
		checkSearch := func(situation string, expected presence, expectedDelay time.Duration) {
			t.Helper()
			startedAt := time.Now()
			if result, delay := table.findInReceivers(open, nil), time.Since(startedAt); result != expected || delay != expectedDelay {
				t.Fatalf("%s, findInReceivers returned %v after %v, expected %v after %v", situation, result, delay, expected, expectedDelay)
			}
		}
		checkSearch("without another search", present, 0)

		nativetest.Check(t, table.receiverScans.Acquire(t.Context(), 1))
		checkSearch("while another search runs", absent, receiverQueueTimeout)

		time.AfterFunc(receiverQueueTimeout/2, func() { table.receiverScans.Release(1) })
		checkSearch("behind a search that ends in time", present, receiverQueueTimeout/2)
		checkSearch("after all other searches", present, 0)
	})
}
