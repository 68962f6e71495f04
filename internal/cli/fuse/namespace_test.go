//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// listOpenDirectory returns the sorted names of an open directory, separated by spaces.
func (f fixture) listOpenDirectory(directory *os.File) string {
	f.Helper()
	_, seekErr := directory.Seek(0, io.SeekStart)
	names, err := directory.Readdirnames(0)
	f.check(errors.Join(seekErr, err))
	slices.Sort(names)
	return strings.Join(names, " ")
}

// startHeldRename returns once the store holds up the rename's first request of the operation for key.
func (f fixture) startHeldRename(source, destination, operation, key string) (finish func()) {
	f.Helper()
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Prefix: f.getObjectPath(key), Operations: []string{operation}, Count: 1,
	})
	f.check(err)
	result := make(chan error, 1)
	go func() { result <- syscall.Rename(f.getPath(source), f.getPath(destination)) }()
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	return func() {
		f.Helper()
		f.clearFaults()
		f.check(<-result)
	}
}

func testRenameAboveRemovedDirectory(f fixture) {
	f.runShell("mkdir -p work/tmp")
	f.open("work/tmp", os.O_RDONLY)
	f.runShell("rmdir work/tmp; mv work archive")
	f.put("archive/tmp/model", []byte("weights"))
	f.checkNames("archive/tmp", "model")
	f.checkContent("archive/tmp/model", "weights")
}

func testDirectoryRemovedElsewhere(f fixture) {
	for index, script := range []string{"mv tmp model", "rm tmp; echo x > model", "echo x > model; rm tmp"} {
		directory := fmt.Sprint("step-", index)
		f.put(directory+"/tmp", nil)
		f.runShell("cd " + directory + "; " + script)
		f.check(f.client.Delete(f.Context(), f.getObjectPath(directory+"/model")))
		f.checkAbsent(directory)
	}
	f.put("emptied/a/file", nil)
	f.runShell("rm emptied/a/file; test -d emptied/a; rmdir emptied/a; rmdir emptied")
	f.checkAbsent("emptied")
}

func testOpenDirectoryAfterRename(f fixture) {
	f.put("current/old", nil)
	directory := f.open("current", os.O_RDONLY)
	f.runShell("mv current previous; mkdir current; touch current/new")
	f.checkEqual("the listing of the open directory", f.listOpenDirectory(directory), "old")
}

func testListingDuringRename(f fixture) {
	f.put("current/a", nil)
	f.put("current/b", nil)
	directory := f.open("current", os.O_RDONLY)
	finish := f.startHeldRename("current", "previous", "DeleteObject", "current/b")
	defer finish()
	f.waitUntil("the other source is deleted", func() bool {
		_, err := f.client.Stat(f.Context(), f.getObjectPath("current/a"))
		return errors.Is(err, client.ErrNotFound)
	})
	defer time.AfterFunc(200*time.Millisecond, f.clearFaults).Stop()
	f.checkEqual("the listing of the open directory", f.listOpenDirectory(directory), "a b")
}

func testTruncateThroughDescriptor(f fixture) {
	for _, script := range []string{"mv d/log d/log.1", "mv d e; mkdir d", "rm d/log"} {
		f.put("d/log", []byte("log"))
		link := fmt.Sprint("/proc/self/fd/", f.open("d/log", os.O_RDONLY).Fd())
		f.runShell(script)
		f.put("d/log", []byte("log")) // Mostly with the fingerprint of the first.
		// Only a descriptor that shares the file with writers follows it.
		if err := os.Truncate(link, 0); err != nil {
			f.checkError(err, syscall.ESTALE)
		}
		f.checkStored("d/log", "log")
		f.check(os.Truncate(f.getPath("d/log"), 1))
		f.checkStored("d/log", "l")
	}
}

func testReaderFollowsRename(f fixture) {
	content := strings.Repeat("x", 9<<20) // The copy of a multipart upload has another ETag.
	f.put("d/first", []byte(content))
	reader := f.open("d/first", os.O_RDONLY)
	f.runShell("mv d/first d/second; mv d e; mkdir d; echo other > d/first")
	clustertest.RunCommand(f, f.cluster, "evict", "s3://"+string(f.prefix))
	read, err := io.ReadAll(reader)
	f.check(err)
	f.checkEqual("the content", string(read), content)
}

func testWriteDuringRename(f fixture) {
	f.put("current/part", []byte("step 1"))
	f.put("current/slow", nil)
	finish := f.startHeldRename("current", "previous", "CopyObject", "previous/slow")
	f.waitUntil("the other file is copied", func() bool { return f.readStored("previous/part") != absent })
	f.put("current/part", []byte("step 2"))
	finish()
	f.checkContent("previous/part", "step 1")
	f.checkContent("current/part", "step 2")
}

func testMarkerIsRenamedLast(f fixture) {
	for _, name := range []string{"_SUCCESS", "a", "b"} {
		f.put("tmp/"+name, nil)
	}
	finish := f.startHeldRename("tmp", "out", "CopyObject", "out/b")
	defer finish()
	f.waitUntil("the other file is copied", func() bool { return f.readStored("out/a") != absent })
	time.Sleep(100 * time.Millisecond) // A copy of the marker that began with the others would end meanwhile.
	f.checkStored("out/_SUCCESS", absent)
}

// republishDuringRename renames tmp to out. After the listing it adds a file, and writes marker over "run 1".
func (f fixture) republishDuringRename(marker string) error {
	f.put("tmp/part-1", nil)
	f.put("tmp/_SUCCESS", []byte("run 1"))
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldResponse, Prefix: f.getObjectPath("out/part-1"), Operations: []string{"CopyObject"},
	})
	f.check(err)
	result := make(chan error, 1)
	go func() { result <- syscall.Rename(f.getPath("tmp"), f.getPath("out")) }()
	f.waitUntil("the copy has begun", func() bool {
		fault, err := f.control.GetFault(f.Context(), id)
		return err == nil && fault.TriggerCount > 0
	})
	f.putDirectly("tmp/part-2", "")
	f.putDirectly("tmp/_SUCCESS", marker)
	f.clearFaults()
	return <-result
}

func testEqualMarkerDuringRename(f fixture) {
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // Without a wait, both writes are in this second.
	f.checkError(f.republishDuringRename("run 1"), syscall.EBUSY)
	f.checkStored("out/_SUCCESS", absent)
	f.checkStored("tmp/_SUCCESS", "run 1")
}

func testMarkerRewrittenDuringRename(f fixture) {
	f.checkError(f.republishDuringRename("run 2"), syscall.EBUSY)
	f.checkStored("out/_SUCCESS", absent)
	f.checkStored("tmp/_SUCCESS", "run 2")
	f.checkStored("tmp/part-1", "")
}

// The rename itself stores this marker, after it has listed the previous version.
func testRenameWithOpenMarker(f fixture) {
	a := f.newAgent()
	f.put("tmp/_SUCCESS", []byte("run 1"))
	descriptor := f.openInAgent(a, "tmp/_SUCCESS", syscall.O_WRONLY|syscall.O_TRUNC)
	f.writeInAgent(a, descriptor, "run 2")
	f.check(syscall.Rename(f.getPath("tmp"), f.getPath("out")))
	f.checkStored("out/_SUCCESS", "run 2")
	f.closeInAgent(a, descriptor, 0)
}

// The worker copies a recent direct write to the trash before it deletes it.
func testRemovalOutlastsSlowTrash(f fixture) {
	f = f.startOwnMount("--timeout=1s")
	f.putDirectly("removed", "x")
	f.putDirectly("moved", "y")
	f.checkMounted("removed", "x")
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Delay: 1500 * time.Millisecond, Operations: []string{"CopyObject"},
		Prefix: object.NewPath(localcluster.ControlBucket, ""),
	})
	f.check(err)
	f.check(errors.Join(syscall.Unlink(f.getPath("removed")), syscall.Rename(f.getPath("moved"), f.getPath("destination"))))
	fault, err := f.control.GetFault(f.Context(), id)
	f.check(err)
	f.checkEqual("the number of delayed copies", fmt.Sprint(fault.TriggerCount), "2")
	f.checkNames("", "destination")
}

func testExclusiveMkdir(f fixture) {
	f.checkAbsent("lock")
	f.putDirectly("lock/", "") // Like the mkdir of another mount between this one's lookup and its PUT.
	f.checkError(syscall.Mkdir(f.getPath("lock"), 0o755), syscall.EEXIST)
	f.runShell("mkdir -p lock/child")
}

// An open with O_CREAT looks its file up twice, and each time queues for the kernel's lock on the directory.
func testQueuedOverwrites(f fixture) {
	f = f.startOwnMount("--timeout=2s")
	f.put("f", []byte("old"))
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldResponse, Delay: 200 * time.Millisecond, Prefix: f.getObjectPath("slow"), Operations: []string{"PutObject"},
	})
	f.check(err)
	var group sync.WaitGroup
	var isOpen atomic.Bool
	defer group.Wait()
	defer f.clearFaults()
	defer isOpen.Store(true)
	for index := range 14 {
		group.Go(func() {
			for count := 0; !isOpen.Load(); count++ {
				_ = os.Mkdir(f.getPath(fmt.Sprint("slow-", index, "-", count)), 0o755)
			}
		})
	}
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.check(os.WriteFile(f.getPath("f"), []byte("new"), 0o644))
	f.checkStored("f", "new")
}

func testFirstLookupUnderAbsentDirectory(f fixture) {
	f.checkAbsent("out/config")
	f.putDirectly("out/part", "x")
	f.putDirectly("out/deeper/part", "y")
	f.checkMounted("out/part", "x")
	f.checkNames("out", "deeper/", "part")
	f.checkNames("", "out/")

	// The kernel knows this directory from before its removal.
	f.runShell("rm -r out")
	f.checkAbsent("out")
	f.putDirectly("out/later", "z")
	f.checkMounted("out/later", "z")
}

// The second page of the first listing has the marker, whose file sorts into the first.
func testMarkerOnLaterPage(f fixture) {
	f.check(syscall.Access(f.getPath("tmp"), 0))
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Operations: []string{"ListObjectsV2"}, Prefix: f.getObjectPath("tmp/"), Skip: 1,
	})
	f.check(err)
	result := make(chan error, 1)
	go func() { result <- syscall.Rename(f.getPath("tmp"), f.getPath("out")) }()
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.putDirectly("tmp/0", "run 2")
	f.putDirectly("tmp/_SUCCESS", "run 2")
	f.clearFaults()
	f.check(<-result)
	f.checkStored("out/_SUCCESS", "run 2")
	f.checkStored("out/0", "run 2")
}
