//go:build fuse

package fuse_test

import (
	"io"
	"os"
	"path/filepath"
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
	f.runInDirectory("write-ahead-log", testKilledWriterOfWriteAheadLog)
	f.runInDirectory("mapping-at-shutdown", testChangedMappingAtShutdown)
	f.runInDirectory("truncate-command", testTruncateCommandOnImmutableFile)
	f.runInDirectory("directory-rename", testDirectoryRenameDuringDrop)
	f.runInDirectory("unlink-in-outage", testUnlinkDuringHeldDownload)
	f.runInDirectory("full-spool", testRemovedFilesFillSpool)
	f.runInDirectory("open-during-unlink", testOpenDuringUnlink)
}

// hasUnstoredCopy reports whether the trash or spoolDirectory has a copy of dropped content.
func (f fixture) hasUnstoredCopy(spoolDirectory string) bool {
	savedNames, err := filepath.Glob(filepath.Join(spoolDirectory, "ringcache-unstored-*"))
	f.check(err)
	return len(savedNames) > 0 || len(clustertest.ListTrash(f, f.cluster, f.prefix)) > 0
}

// LevelDB opens its log with these flags, and acknowledges a record once write has returned. So does tee.
func testKilledWriterOfWriteAheadLog(f fixture) {
	job := f.newAgent()
	f.writeInAgent(job, f.openInAgent(job, "000003.log", createFlags), "record")
	f.check(job.kill())
	knownissue.Check(f.T, f.readStored("000003.log") == "record", "a new write-ahead log survives the kill of its database")
}

func TestKnownIssueDroppedContentWithoutTrash(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	cluster := clustertest.Start(t, localcluster.Options{
		EmulatorArguments: emulator.Settings{}.Arguments(), WorkerArguments: []string{"--no-trash=s3://" + localcluster.DefaultBucket + "/"},
	})
	spoolDirectory := t.TempDir()
	f := fixture{T: t, cluster: cluster}.startMount("--spool-dir", spoolDirectory)
	job := f.newAgent()
	f.writeInAgent(job, f.openInAgent(job, "f", createFlags), "half")
	f.check(job.kill())
	knownissue.Check(t, f.readFile(f.getPath("f")) == "half" || f.hasUnstoredCopy(spoolDirectory),
		"under --no-trash, the content of a killed writer is stored or saved")
}

func testChangedMappingAtShutdown(f fixture) {
	spoolDirectory := f.TempDir()
	f = f.startOwnMount("--timeout=1s", "--spool-dir", spoolDirectory)
	f.changeAfterClose("f")
	f.mount.Signal(syscall.SIGTERM)
	if f.mount.Wait() == nil {
		f.Fatal("the mount exited with status 0 while a file was mapped for writing")
	}
	// The kernel's periodic write-back can precede the exit.
	knownissue.CheckRace(f.T, f.readStored("f") == "b" || f.hasUnstoredCopy(spoolDirectory), "a shutdown keeps the changes to a mapping")
}

// The truncate command calls open, ftruncate and close.
func testTruncateCommandOnImmutableFile(f fixture) {
	f.setRule("", "--immutable")
	job := f.newAgent()
	f.writeInAgent(job, f.openInAgent(job, "f", createFlags), "first;")
	f.runShell("truncate -s 6 f || true")
	knownissue.Check(f.T, f.readStored("f") == absent, "the truncate command does not store an immutable file that another process is writing")
}

func testDirectoryRenameDuringDrop(f fixture) {
	f.runShell("mkdir run")
	job := f.newAgent()
	f.writeInAgent(job, f.openInAgent(job, "run/f", createFlags), "half")
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldResponse, Prefix: f.getObjectPath("run/.f"), Operations: []string{"PutObject"}, Count: 1, Delay: 2 * time.Second,
	})
	f.check(err)
	f.check(unix.Kill(job.pid, unix.SIGKILL))
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	renameErr := os.Rename(f.getPath("run"), f.getPath("failed"))
	job.exit()
	siblings, err := filepath.Glob(f.getPath("failed/.f.unstored-*"))
	f.check(err)
	f.Logf("the rename gave %v, and its destination has the siblings %q", renameErr, siblings)
	knownissue.CheckRace(f.T, renameErr == nil && len(siblings) == 0, "the rename of a killed writer's directory succeeds, and publishes no dropped content")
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
	knownissue.Check(f.T, hasReturned, "--timeout bounds the wait of an unlink for a download without progress")
}

func testRemovedFilesFillSpool(f fixture) {
	if os.Geteuid() != 0 {
		f.Skip("mounting a tmpfs needs root")
	}
	spoolDirectory := f.TempDir()
	f.check(unix.Mount("tmpfs", spoolDirectory, "tmpfs", 0, "size=10m"))
	f.Cleanup(func() { f.check(unix.Unmount(spoolDirectory, unix.MNT_DETACH)) })
	f = f.startOwnMount("--spool-dir", spoolDirectory)
	for _, key := range []string{"a", "b", "c", "d"} {
		f.put(key, make([]byte, 2<<20))
		f.open(key, os.O_RDONLY)
		f.check(os.Remove(f.getPath(key)))
	}
	err := os.WriteFile(f.getPath("next"), make([]byte, 4<<20), 0o644)
	if err != nil {
		f.checkError(err, syscall.ENOSPC)
	}
	knownissue.Check(f.T, err == nil, "the copies of removed files leave half of --spool-dir to writers")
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
