//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

const exclusiveFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL

func TestExclusiveCreateOnTwoMounts(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("overlap", testOverlappingExclusiveCreates)
	f.runInDirectory("released-names", testExclusiveCreateReleasesItsName)
	f.runInDirectory("stored-since-lookup", testExclusiveCreateAfterOutdatedLookup)
	f.runInDirectory("counter", testCounterUnderLockFile)
}

// replaceThroughLockFile increments the number in key, with the calls by which git updates a reference.
func (f fixture) replaceThroughLockFile(key string) error {
	lock, err := os.OpenFile(f.getPath(key+".lock"), exclusiveFlags, 0o644)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(f.getPath(key))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		count, _ := strconv.Atoi(string(content))
		_, err = fmt.Fprint(lock, count+1)
	}
	if err = errors.Join(err, lock.Close()); err != nil {
		return err
	}
	return os.Rename(f.getPath(key+".lock"), f.getPath(key))
}

func testOverlappingExclusiveCreates(f fixture) {
	other, first := f.startOwnMount(), f.open("index.lock", exclusiveFlags)
	f.write(first, "1")
	f.checkError(other.replaceThroughLockFile("index"), syscall.EEXIST)
	f.checkStored("index.lock", absent)
	f.check(first.Close())
	f.check(os.Rename(f.getPath("index.lock"), f.getPath("index")))
	f.check(other.replaceThroughLockFile("index"))
	f.checkStored("index", "2")
}

func testExclusiveCreateReleasesItsName(f fixture) {
	other := f.startOwnMount()
	f.open("unlinked.lock", exclusiveFlags)
	f.check(os.Remove(f.getPath("unlinked.lock")))
	f.open("renamed.lock", exclusiveFlags)
	f.check(os.Rename(f.getPath("renamed.lock"), f.getPath("moved")))
	job := f.newAgent()
	f.openInAgent(job, "killed.lock", exclusiveFlags)
	f.check(job.kill())
	for _, key := range []string{"unlinked", "renamed", "killed"} {
		f.check(other.replaceThroughLockFile(key))
	}
}

// The first mount stores its file, and so ends its claim, while the lookup of the second waits for a listing.
func testExclusiveCreateAfterOutdatedLookup(f fixture) {
	other, first := f.startOwnMount(), f.open("index.lock", exclusiveFlags)
	id := f.addKeyFault(emulator.FaultHoldResponse, 0, "ListObjectsV2", "index.lock/")
	result := make(chan error, 1)
	go func() {
		second, err := os.OpenFile(other.getPath("index.lock"), exclusiveFlags, 0o644)
		if result <- err; err == nil {
			_ = second.Close()
		}
	}()
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.check(first.Close())
	f.clearFaults()
	f.checkError(<-result, syscall.EEXIST)
}

func testCounterUnderLockFile(f fixture) {
	const incrementCount = 10
	var group errgroup.Group
	for _, mount := range []fixture{f, f.startOwnMount()} {
		group.Go(func() error {
			for count := 0; count < incrementCount; {
				if err := mount.replaceThroughLockFile("counter"); err == nil {
					count++
				} else if !errors.Is(err, fs.ErrExist) {
					return err
				}
			}
			return nil
		})
	}
	f.check(group.Wait())
	f.checkStored("counter", strconv.Itoa(2*incrementCount))
}
