//go:build fuse && linux

package fuse_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestReadAhead(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--timeout=4s")
	f.runInDirectory("one-copy-per-host", testOneCopyPerHost)
	f.runInDirectory("small-kernel-read-ahead", testSmallKernelReadAhead)
	f.runInDirectory("cold-small-files", testColdSmallFiles)
	f.runInDirectory("failed-first-block", testFailedFirstBlock)
	f.runInDirectory("concurrent-search", testConcurrentSearch)
	f.runInDirectory("cold-files-of-several-blocks", testColdFilesOfSeveralBlocks)
	f.runInDirectory("column-reads", testColumnReadsBypassThePageCache)
	f.runInDirectory("repeated-column-reads", testRepeatedColumnReads)
	f.runInDirectory("create-streak", testCreateStreak)
}

// delayRequests delays the operation under key, and returns the ID of the fault.
func (f fixture) delayRequests(key, operation string, delay time.Duration) int64 {
	f.Helper()
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Delay: delay, Prefix: f.getObjectPath(key), Operations: []string{operation},
	})
	f.check(err)
	return id
}

// countRequests returns a function that reports how often the store has received the operation under key since.
func (f fixture) countRequests(key, operation string) func() int64 {
	f.Helper()
	id := f.delayRequests(key, operation, time.Microsecond)
	return func() int64 {
		status, err := f.control.GetFault(f.Context(), id)
		f.check(err)
		return status.TriggerCount
	}
}

// removeVersion leaves the bytes of key only on the mount's host.
func (f fixture) removeVersion(key string) {
	f.put(key, nil)
	clustertest.RunCommand(f, f.cluster, "evict", "s3://"+string(f.getObjectPath(key)))
}

func (f fixture) checkBytes(reader io.Reader, expected []byte) {
	f.Helper()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(reader, actual)
	f.check(err)
	if !bytes.Equal(actual, expected) {
		f.Fatalf("the %d bytes differ from the expected ones", len(expected))
	}
}

func testSmallKernelReadAhead(f fixture) {
	f = f.startOwnMount()
	var status unix.Stat_t
	f.check(unix.Stat(f.root, &status))
	if os.Geteuid() == 0 {
		f.check(os.WriteFile(fmt.Sprintf("/sys/class/bdi/0:%d/read_ahead_kb", unix.Minor(status.Dev)), []byte("128"), 0))
	}
	expected := dataset.Generate(2, 20<<20+5)
	f.put("shared", expected)
	var group errgroup.Group
	for range 4 {
		group.Go(func() error {
			actual, err := os.ReadFile(f.getPath("shared"))
			if err == nil && !bytes.Equal(actual, expected) {
				err = fmt.Errorf("the %d bytes differ from the object", len(actual))
			}
			return err
		})
	}
	f.check(group.Wait())

	f.put("ahead", expected)
	file := f.open("ahead", os.O_RDONLY)
	f.checkBytes(file, expected[:4<<20])
	time.Sleep(500 * time.Millisecond) // The blocks ahead arrive.
	f.removeVersion("ahead")
	f.checkBytes(file, expected[4<<20:6<<20])
	_, err := io.ReadAll(file)
	f.checkError(err, syscall.ESTALE)
}

// earnReadCredits makes the calling thread's next lookups fetch a first block.
func (f fixture) earnReadCredits() {
	for index := range 4 {
		key := fmt.Sprint("earlier-", index)
		f.put(key, []byte(key))
		f.checkMounted(key, key)
	}
}

func testColdSmallFiles(f fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f = f.startOwnMount()
	const fileCount = 12
	for index := range fileCount {
		f.putDirectly(fmt.Sprint("read-", index), fmt.Sprint(index))
		f.putDirectly(fmt.Sprint("unread-", index), "x")
	}
	f.earnReadCredits()
	getHeadCount, getUnreadCount := f.countRequests("read-", "HeadObject"), f.countRequests("unread-", "GetObject")
	for index := range fileCount {
		f.checkMounted(fmt.Sprint("read-", index), fmt.Sprint(index))
	}
	f.checkEqual("the HEAD count", fmt.Sprint(getHeadCount()), "0")

	// A block that was fetched for one version never serves the next.
	f.put("replaced", []byte("old"))
	f.getModificationTime("replaced")
	f.put("replaced", []byte("new"))
	f.checkMounted("replaced", "new")

	for index := range fileCount {
		f.getModificationTime(fmt.Sprint("unread-", index))
	}
	if count := getUnreadCount(); count > fileCount/2 {
		f.Fatalf("%d stats have fetched %d files, expected the fetches to stop", fileCount, count)
	}
}

// A stat succeeds although the store refuses the bytes, or does not send them.
func testFailedFirstBlock(f fixture) {
	for _, fault := range []emulator.Fault{{Kind: emulator.FaultError, Status: 403}, {Kind: emulator.FaultHoldRequest}} {
		f.runInDirectory(string(fault.Kind), func(f fixture) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			f.earnReadCredits()
			f.checkNames("", "earlier-0", "earlier-1", "earlier-2", "earlier-3")
			f.putDirectly("new", "x")
			if fault.Kind == emulator.FaultHoldRequest { // Otherwise the store would have to answer.
				_, err := f.client.Stat(f.Context(), f.getObjectPath("new"))
				f.check(err)
			}
			fault.Prefix, fault.Operations = f.prefix, []string{"GetObject"}
			_, err := f.control.AddFault(f.Context(), fault)
			f.check(err)
			f.getModificationTime("new")
		})
	}
}

// countListingsOfCreate creates key, whose HEAD is unanswered until a listing under it has reached the store.
func (f fixture) countListingsOfCreate(key string) int64 {
	head, getListCount := f.delayRequests(key, "HeadObject", 0), f.countRequests(key+"/", "ListObjectsV2")
	var group errgroup.Group
	group.Go(func() error { return os.WriteFile(f.getPath(key), nil, 0o644) })
	f.waitUntil("the store has a listing", func() bool { return getListCount() > 0 })
	f.check(f.control.RemoveFault(f.Context(), head))
	f.check(group.Wait())
	return getListCount()
}

func testConcurrentSearch(f fixture) {
	f.checkAbsent("first")
	// A busy machine can delay one listing until it is hedged, but not all.
	var counts []int64
	for index := range 5 {
		counts = append(counts, f.countListingsOfCreate(fmt.Sprint("created-", index)))
	}
	if slices.Min(counts) != 1 || slices.Max(counts) > 2 {
		f.Fatalf("the lookups have taken %v listings, expected one each, and a hedge for only some", counts)
	}

	// A listing that the store holds up is hedged.
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldResponse, Count: 1, Prefix: f.getObjectPath("hedged/"), Operations: []string{"ListObjectsV2"},
	})
	f.check(err)
	getListCount := f.countRequests("hedged/", "ListObjectsV2")
	f.checkMounted("hedged", absent)
	f.checkEqual("the count of listings with a hedge", fmt.Sprint(getListCount()), "2")

	// That listing finds a direct write under a name that the cache holds as absent.
	f.checkAbsent("new")
	f.checkAbsent("other")
	f.putDirectly("new/f", "x")
	f.checkMounted("new/f", "x")

	// An object that is found late still hides the directory.
	f.putDirectly("both", "file")
	f.putDirectly("both/f", "x")
	f.delayRequests("both", "HeadObject", 100*time.Millisecond)
	f.checkMounted("both", "file")
}

func TestFilesOutliveTheirNodes(t *testing.T) {
	longtest.Require(t)
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	const fileCount = 70000
	f := startCluster(t, fmt.Sprintf("prefix=many/,count=%d,size=1", fileCount)).startMount()
	f.put("cached", []byte("cached"))
	f.checkMounted("cached", "cached")
	reader, writer := f.open("many/00000", os.O_RDONLY), f.open("written", os.O_CREATE|os.O_WRONLY)
	evicted := f.open("cached", unix.O_PATH)
	entries, err := os.ReadDir(f.getPath("many"))
	f.check(err)
	var group errgroup.Group
	group.SetLimit(16)
	for _, entry := range entries[1:] {
		group.Go(func() error { return unix.Access(f.getPath("many/"+entry.Name()), unix.F_OK) })
	}
	f.check(group.Wait())
	_, err = os.Open(fmt.Sprint("/proc/self/fd/", evicted.Fd()))
	f.checkError(err, syscall.ESTALE)
	f.check(reader.Chmod(0o600))
	f.check(writer.Truncate(1))
	cached := f.open("cached", os.O_RDONLY)
	f.removeVersion("cached")
	if !f.isFirstPageEvicted(cached) { // The count of an evicted page also shows that the kernel has kept the inode.
		f.checkBytes(cached, []byte("cached"))
	}
}
