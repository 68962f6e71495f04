//go:build fuse

package fuse_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestKnownIssuesOfDroppedContent(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("killed-checkpoint", testKilledWriterOfNewCheckpoint)
	f.runInDirectory("killed-dd", testKilledWriterWithMovedDescriptor)
	f.runInDirectory("open-during-unlink", testOpenDuringUnlink)
}

func TestDroppedContent(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("mapping-at-shutdown", testChangedMappingAtShutdown)
	f.runInDirectory("truncate-command", testTruncateCommandOnImmutableFile)
	f.runInDirectory("second-writer", testSecondWriterOfImmutableFile)
	f.runInDirectory("killed-second-writer", testKilledSecondWriterOfImmutableFile)
	f.runInDirectory("failed-second-writer", testFailedSecondWriterOfImmutableFile)
	f.runInDirectory("directory-rename", testDirectoryRenameDuringDrop)
	f.runInDirectory("exit-in-outage", testExitWithManyFilesDuringHeldUploads)
	f.runInDirectory("exit-with-held-new-files", testExitWithNewFilesDuringHeldUploads)
	f.runInDirectory("late-response", testDropWithLateUploadResponse)
	f.runInDirectory("unlink-in-outage", testUnlinkDuringHeldDownload)
	f.runInDirectory("full-spool", testRemovedFilesFillSpool)
}

// dd moves its output to descriptor 1, as a shell does for a log.
func testKilledWriterWithMovedDescriptor(f fixture) {
	job := f.newAgent()
	descriptor := f.openInAgent(job, "image", createFlags)
	duplicate := f.checkCall(job, systemCall{Operation: "dup", Descriptor: descriptor}, 0)
	f.closeInAgent(job, descriptor, 0)
	f.writeInAgent(job, duplicate, "half")
	f.check(job.kill())
	knownissue.Check(f.T, f.readStored("image") == absent, "a killed dd publishes no partial file")
}

// The calls are those with which LevelDB writes its log, which must be stored.
func testKilledWriterOfNewCheckpoint(f fixture) {
	job := f.newAgent()
	f.writeInAgent(job, f.openInAgent(job, "step-2.pt", createFlags), "half")
	f.check(job.kill())
	knownissue.Check(f.T, f.readStored("step-2.pt") == absent, "a killed writer publishes no partial checkpoint")
}

func TestDroppedContentWithoutTrash(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	cluster := clustertest.Start(t, localcluster.Options{
		EmulatorArguments: append(emulator.Settings{}.Arguments(), "--store-versioned-prefixes="+localcluster.DefaultBucket+"/versioned/"),
		WorkerArguments:   []string{"--no-trash=s3://" + localcluster.DefaultBucket + "/no-trash/"},
	})
	f := connectFixture(t, cluster).startMount("--spool-dir", t.TempDir())
	for _, name := range []string{"no-trash", "versioned"} {
		f.runInDirectory(name, func(f fixture) {
			job := f.newAgent()
			f.writeInAgent(job, f.openInAgent(job, "f.done", createFlags), "half")
			f.check(job.kill())
			if f.countLogLines("trash_path=") > 0 {
				f.Fatal("the log names a trash_path, although the workers make no copy")
			}
			f.checkEqual("the saved file", f.readFile(f.waitForSavedFile("f.done")), "half")
			f.checkNames("")
		})
	}
}

func testChangedMappingAtShutdown(f fixture) {
	f = f.startOwnMount("--timeout=1s", "--spool-dir", f.TempDir())
	f.changeAfterClose("f")
	f.mount.Signal(syscall.SIGTERM)
	if f.mount.Wait() == nil {
		f.Fatal("the mount exited with status 0 while a file was mapped for writing")
	}
	if count := f.countDiscards(); count != 1 {
		f.Fatalf("the mount has logged %d discarded files, expected 1", count)
	}
	f.checkStored("f", "a")
	if f.countLogLines("saved_file=") > 0 { // The move to the trash has only --timeout.
		f.checkEqual("the saved file", f.readFile(f.waitForSavedFile("f")), "b")
	} else {
		f.checkDropped("f", "b")
	}
}

// The truncate command calls open, ftruncate and close.
func testTruncateCommandOnImmutableFile(f fixture) {
	f.setRule("", "--immutable")
	job := f.newAgent()
	descriptor := f.openInAgent(job, "f", createFlags)
	f.writeInAgent(job, descriptor, "first;")
	other := f.open("f", os.O_WRONLY|os.O_CREATE)
	f.checkError(other.Truncate(3), syscall.EACCES)
	f.check(other.Close())
	f.checkStored("f", absent)
	f.writeInAgent(job, descriptor, "second")
	f.closeInAgent(job, descriptor, 0)
	f.checkStored("f", "first;second")
}

func testSecondWriterOfImmutableFile(f fixture) {
	f.setRule("", "--immutable")
	for key, first := range map[string]string{"written": "first;", "unwritten": ""} {
		job := f.newAgent()
		descriptor := f.openInAgent(job, key, createFlags|unix.O_APPEND)
		f.writeInAgent(job, descriptor, first)
		f.runShell("printf 'second;' >> " + key)
		f.checkStored(key, absent)
		f.writeInAgent(job, descriptor, "third")
		f.closeInAgent(job, descriptor, 0)
		f.checkStored(key, first+"second;third")
	}
}

func testKilledSecondWriterOfImmutableFile(f fixture) {
	const flags = unix.O_WRONLY | unix.O_CREAT | unix.O_APPEND
	f.setRule("", "--immutable")
	first, second, third := f.newAgent(), f.newAgent(), f.newAgent()
	for _, key := range []string{"two-writers", "three-writers"} {
		descriptor := f.openInAgent(first, key, flags)
		f.writeInAgent(first, descriptor, "first;")
		f.writeInAgent(second, f.openInAgent(second, key, flags), "second;")
		if key == "three-writers" {
			f.writeInAgent(third, f.openInAgent(third, key, flags), "third")
		}
		f.closeInAgent(first, descriptor, 0)
	}
	f.check(second.kill())
	f.checkStored("two-writers", "first;second;")
	f.checkStored("three-writers", absent)
	f.check(third.kill())
	f.checkStored("three-writers", "first;second;third")
}

// Only the second writer gets the error, so the mount keeps the content for the first.
func testFailedSecondWriterOfImmutableFile(f fixture) {
	const flags = unix.O_WRONLY | unix.O_CREAT | unix.O_APPEND
	f = f.startOwnMount("--spool-dir", f.TempDir())
	f.setRule("", "--immutable")
	first, second := f.newAgent(), f.newAgent()
	firstDescriptor, secondDescriptor := f.openInAgent(first, "log", flags), f.openInAgent(second, "log", flags)
	f.writeInAgent(first, firstDescriptor, "first;")
	f.writeInAgent(second, secondDescriptor, "second")
	f.closeInAgent(first, firstDescriptor, 0)
	f.putDirectly("log", "other")
	f.closeInAgent(second, secondDescriptor, unix.EEXIST)
	f.checkEqual("the saved file", f.readFile(f.waitForSavedFile("log")), "first;second")
}

// The number of uploads shows how often the exit has waited for --timeout.
func testExitWithManyFilesDuringHeldUploads(f fixture) {
	f = f.startOwnMount("--timeout=1s", "--spool-dir", f.TempDir())
	job, keys := f.newAgent(), []string{"a.done", "b.done", "c.done", "d.done", "e.done"}
	for _, key := range keys {
		f.writeInAgent(job, f.openInAgent(job, key, createFlags), key)
	}
	id, err := f.control.AddFault(f.Context(), emulator.Fault{Kind: emulator.FaultHoldRequest, Prefix: f.prefix, Operations: []string{"PutObject"}})
	f.check(err)
	f.check(job.kill())
	for _, key := range keys {
		f.checkEqual("the saved file", f.readFile(f.waitForSavedFile(key)), key)
	}
	ctx, cancel := context.WithTimeout(f.Context(), 200*time.Millisecond)
	defer cancel()
	if f.control.WaitForFault(ctx, id, int64(len(keys))) == nil {
		f.Fatalf("the exit has waited for an upload of each of its %d files", len(keys))
	}
}

// killWriterDuringHeldUploads returns the names of five new files, whose killed writer has exited although no upload has ended.
func (f fixture) killWriterDuringHeldUploads() (keys []string) {
	job, keys := f.newAgent(), []string{"a", "b", "c", "d", "e"}
	for _, key := range keys {
		f.writeInAgent(job, f.openInAgent(job, key, createFlags), key)
	}
	f.addFault(emulator.FaultHoldRequest, 0, "PutObject")
	f.check(unix.Kill(job.pid, unix.SIGKILL))
	hasExited := false
	for deadline := time.Now().Add(10 * time.Second); !hasExited && time.Now().Before(deadline); {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(job.processFile), Events: unix.POLLIN}}, 100)
		hasExited = readyCount == 1
	}
	if !hasExited {
		f.clearFaults()
		f.Fatal("the killed writer has not exited within 10 times --timeout")
	}
	return keys
}

// The counterpart of exit-in-outage, for files that are not commit markers.
func testExitWithNewFilesDuringHeldUploads(f fixture) {
	f = f.startOwnMount("--timeout=1s", "--spool-dir", f.TempDir())
	keys := f.killWriterDuringHeldUploads()
	f.clearFaults()
	for _, key := range keys {
		f.waitUntil("the file is stored", func() bool { return f.readStored(key) == key })
	}
}

func testDropWithLateUploadResponse(f fixture) {
	f = f.startOwnMount("--timeout=2s", "--spool-dir", f.TempDir())
	job := f.newAgent()
	f.writeInAgent(job, f.openInAgent(job, "f.done", createFlags), "half")
	f.addFault(emulator.FaultHoldResponse, 1, "PutObject")
	f.check(job.kill())
	f.clearFaults()
	f.checkEqual("the saved file", f.readFile(f.waitForSavedFile("f.done")), "half")
	f.waitUntil("the sibling is deleted", func() bool {
		entries, err := os.ReadDir(f.root)
		return err == nil && len(entries) == 0 && len(clustertest.ListTrash(f, f.cluster, f.prefix)) == 1
	})
}

func testDirectoryRenameDuringDrop(f fixture) {
	f.runShell("mkdir run; echo done > run/complete; echo restored > run/.g.unstored-AAAAAAAAAAAA")
	job := f.newAgent()
	f.writeInAgent(job, f.openInAgent(job, "run/f.done", createFlags), "half")
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldResponse, Prefix: f.getObjectPath("run/.f"), Operations: []string{"PutObject"}, Count: 1, Delay: 2 * time.Second,
	})
	f.check(err)
	f.check(unix.Kill(job.pid, unix.SIGKILL))
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.check(os.Rename(f.getPath("run"), f.getPath("failed")))
	job.exit()
	f.checkNames("", "failed/")
	f.checkNames("failed", ".g.unstored-AAAAAAAAAAAA", "complete")
	f.prefix = f.getObjectPath("run/")
	f.checkDropped("f.done", "half")
}

func testUnlinkDuringHeldDownload(f fixture) {
	f = f.startOwnMount("--timeout=1s")
	f.putDirectly("f", strings.Repeat("x", 9<<20))
	f.open("f", os.O_RDONLY)
	f.addFault(emulator.FaultHoldRequest, 0, "GetObject")
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		_ = os.Remove(f.getPath("f"))
	}()
	hasReturned := true
	select {
	case <-isDone:
	case <-time.After(5 * time.Second):
		hasReturned = false
	}
	f.clearFaults()
	<-isDone
	if !hasReturned {
		f.Fatal("the unlink has waited 5s for a download, with --timeout=1s")
	}
	f.checkStored("f", absent)
}

func testRemovedFilesFillSpool(f fixture) {
	if os.Geteuid() != 0 {
		f.Skip("mounting a tmpfs needs root")
	}
	spoolDirectory := f.TempDir()
	f.check(unix.Mount("tmpfs", spoolDirectory, "tmpfs", 0, "size=10m"))
	f.Cleanup(func() { f.check(unix.Unmount(spoolDirectory, unix.MNT_DETACH)) })
	f = f.startOwnMount("--spool-dir", spoolDirectory)
	var readers []*os.File
	for _, key := range []string{"a", "b", "c", "d"} {
		f.put(key, make([]byte, 2<<20))
		readers = append(readers, f.open(key, os.O_RDONLY))
		f.check(os.Remove(f.getPath(key)))
	}
	f.check(os.WriteFile(f.getPath("next"), make([]byte, 4<<20), 0o644))

	// Closed copies no longer count.
	for _, reader := range readers {
		f.check(reader.Close())
	}
	f.waitUntil("the copies are removed", func() bool { return len(f.listSpools()) == 0 })
	f.put("e", make([]byte, 4<<20))
	f.open("e", os.O_RDONLY)
	f.check(os.Remove(f.getPath("e")))
	if count := len(f.listSpools()); count != 1 {
		f.Fatalf("the mount has %d copies of removed files, expected 1", count)
	}
}

// A read fills the page cache as the page fault of a mapping does, which gets SIGBUS in place of ESTALE.
func testOpenDuringUnlink(f fixture) {
	f.put("f", make([]byte, 1<<20))
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Prefix: f.getObjectPath("f"), Operations: []string{"DeleteObject"}, Count: 1, Delay: 2 * time.Second,
	})
	f.check(err)
	unlinkErrors := make(chan error, 1)
	go func() { unlinkErrors <- os.Remove(f.getPath("f")) }()
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	reader, err := os.Open(f.getPath("f"))
	f.check(<-unlinkErrors)
	if err == nil {
		defer reader.Close()
		clustertest.RunCommand(f, f.cluster, "evict", "s3://"+string(f.prefix))
		_, err = io.ReadAll(reader)
	}
	knownissue.CheckRace(f.T, err == nil || os.IsNotExist(err), "a file that is opened during its unlink is absent or stays readable")
}

func TestShutdownSavesKilledWritersUploads(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	spoolDirectory := t.TempDir()
	f := startCluster(t).startMount("--timeout=1s", "--spool-dir", spoolDirectory)
	keys := f.killWriterDuringHeldUploads()
	defer f.clearFaults()
	f.mount.Signal(syscall.SIGTERM)
	isSaved := false
	for deadline := time.Now().Add(10 * time.Second); !isSaved && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		savedNames, err := filepath.Glob(filepath.Join(spoolDirectory, "ringcache-unstored-*"))
		f.check(err)
		isSaved = len(savedNames) >= len(keys)
	}
	if !isSaved {
		t.Fatal("the shutdown has not saved the files of a killed writer within 10 times --timeout")
	}
	f.waitUntil("each saved file has the content of one key", func() bool {
		savedNames, err := filepath.Glob(filepath.Join(spoolDirectory, "ringcache-unstored-*"))
		f.check(err)
		var contents []string
		for _, name := range savedNames {
			content, err := os.ReadFile(name)
			f.check(err)
			contents = append(contents, string(content))
		}
		slices.Sort(contents)
		return slices.Equal(contents, keys)
	})
}
