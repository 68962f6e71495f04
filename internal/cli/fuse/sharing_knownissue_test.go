//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// These bugs show where several mounts, containers, users or processes share a file or a directory.
func TestKnownIssuesOfSharing(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("lock-on-two-mounts", testLockOnTwoMounts)
	f.runInDirectory("inner-mount", testInnerMountOutlivesItsDirectory)
	f.runInDirectory("emptied-directory", testEmptiedDirectoryOnAnotherMount)
	f.runInDirectory("stat-of-bound-file", testStatOfBoundFile)
	f.runInDirectory("followed-log", testFollowedLog)
	f.runInDirectory("directory-number", testInodeNumberOfNewDirectory)
	f.runInDirectory("inherited-lock", testLockThroughInheritedReader)
	f.runInDirectory("read-during-upload", testReadDuringUpload)
	f.runInDirectory("queued-creates", testQueuedCreates)
	f.runInDirectory("other-user", testCopyByOtherUser)
	f.runInDirectory("exclusive-create-after-restart", testExclusiveCreateAcrossWorkerRestart)
}

// A paused mount sends no renewal, so the new owner of the path does not learn of its claim.
func testExclusiveCreateAcrossWorkerRestart(f fixture) {
	f, other := f.startOwnMount(), f.startOwnMount()
	creator := f.newAgent()
	descriptor := f.openInAgent(creator, "index.lock", exclusiveFlags)
	f.mount.Pause()
	defer f.mount.Resume()
	for _, worker := range f.cluster.Workers {
		f.check(worker.Restart(f.Context()))
	}
	err := other.replaceThroughLockFile("index")
	f.mount.Resume()
	isRefused := errors.Is(err, fs.ErrExist) || f.callAgent(creator, systemCall{Operation: "close", Descriptor: descriptor}).Errno != 0
	knownissue.Check(f.T, isRefused, "one of two creates with O_EXCL that overlap a restart of the path's owner fails")
}

func testLockOnTwoMounts(f fixture) {
	f.put("database", []byte("0"))
	lock := &unix.Flock_t{Type: unix.F_WRLCK}
	f.check(unix.FcntlFlock(f.open("database", os.O_RDWR).Fd(), unix.F_OFD_SETLK, lock))
	err := unix.FcntlFlock(f.startOwnMount().open("database", os.O_RDWR).Fd(), unix.F_OFD_SETLK, lock)
	knownissue.Check(f.T, err != nil, "a file has one exclusive lock across mounts")
}

func testInnerMountOutlivesItsDirectory(f fixture) {
	if os.Geteuid() != 0 {
		f.Skip("a bind mount needs root")
	}
	inner := f.TempDir()
	f.check(os.WriteFile(filepath.Join(inner, "private"), []byte("x"), 0o600))
	f.check(os.Mkdir(f.getPath("scratch"), 0o755))
	f.check(unix.Mount(inner, f.getPath("scratch"), "", unix.MS_BIND, ""))
	f.Cleanup(func() { _ = unix.Unmount(f.getPath("scratch"), unix.MNT_DETACH) })
	f.checkMounted("scratch/private", "x")
	f.check(f.client.Delete(f.Context(), f.getObjectPath("scratch/")))
	knownissue.Check(f.T, f.readFile(f.getPath("scratch/private")) == "x", "a mount inside the mount outlives the marker of its directory")
}

func testEmptiedDirectoryOnAnotherMount(f fixture) {
	f.put("output/part", nil)
	f.runShell("rm output/*; mkdir -p output")
	_, err := os.Stat(f.startOwnMount().getPath("output"))
	knownissue.Check(f.T, !errors.Is(err, fs.ErrNotExist), "a directory exists on every mount after mkdir -p")
}

func testStatOfBoundFile(f fixture) {
	f.put("f", []byte("old"))
	target := f.bindFile("f")
	f.put("f", []byte("new and longer"))
	info, err := os.Stat(target)
	knownissue.Check(f.T, err != nil || info.Size() != 3, "the stat of a bound file shows its current version, or fails")
}

// The calls are those of tail -F, which reads its descriptor to the end before it follows the name.
func testFollowedLog(f fixture) {
	f.put("log", []byte("first\n"))
	follower, writer := f.open("log", os.O_RDONLY), f.open("log", os.O_WRONLY|os.O_APPEND)
	buffer := make([]byte, 64)
	_, err := follower.Read(buffer)
	f.check(err)
	f.write(writer, "second\n")
	f.check(os.Rename(f.getPath("log"), f.getPath("log.1")))
	f.check(writer.Close())
	length, _ := follower.Read(buffer)
	knownissue.Check(f.T, string(buffer[:length]) == "second\n", "a follower reads the lines that precede a log's rotation")
}

func testInodeNumberOfNewDirectory(f fixture) {
	f.runShell("mkdir d")
	removed, err := f.open("d", os.O_RDONLY).Stat()
	f.check(err)
	f.runShell("rmdir d; mkdir d")
	created, err := os.Stat(f.getPath("d"))
	f.check(err)
	knownissue.Check(f.T, !os.SameFile(removed, created), "a new directory has another inode number than a removed one that is open")
}

func testLockThroughInheritedReader(f fixture) {
	f.put("table", []byte("rows"))
	parent := f.newAgent()
	descriptor := f.openInAgent(parent, "table", unix.O_RDONLY)
	child := f.forkAgent(parent, descriptor)
	f.lockInAgent(child, descriptor, unix.F_RDLCK, 0)
	f.closeInAgent(child, descriptor, 0)
	err := unix.FcntlFlock(f.open("table", os.O_RDWR).Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	knownissue.Check(f.T, !errors.Is(err, unix.EAGAIN), "an fcntl lock ends with its holder's close")
}

func testReadDuringUpload(f fixture) {
	f = f.startOwnMount("--timeout=1s")
	writer := f.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	f.write(writer, "line")
	reader := f.open("log", os.O_RDONLY)
	id := f.delayRequests("log", "PutObject", 3*time.Second)
	var upload sync.WaitGroup
	upload.Go(func() { _ = writer.Sync() })
	f.waitUntil("the store holds the upload", func() bool {
		fault, err := f.control.GetFault(f.Context(), id)
		f.check(err)
		return fault.TriggerCount > 0
	})
	startedAt := time.Now()
	_, _ = reader.Read(make([]byte, 4))
	duration := time.Since(startedAt)
	upload.Wait()
	knownissue.CheckRace(f.T, duration < 2*time.Second, "--timeout bounds the read of a file that is being uploaded")
}

func testQueuedCreates(f fixture) {
	f = f.startOwnMount("--timeout=1s")
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Delay: 200 * time.Millisecond, Prefix: f.getObjectPath("file-"), Operations: []string{"ListObjectsV2"},
	})
	f.check(err)
	var creators sync.WaitGroup
	durations := make([]time.Duration, 16)
	for index := range durations {
		creators.Go(func() {
			startedAt := time.Now()
			file, _ := os.Create(f.getPath(fmt.Sprint("file-", index)))
			durations[index] = time.Since(startedAt)
			_ = file.Close()
		})
	}
	creators.Wait()
	knownissue.CheckRace(f.T, slices.Max(durations) < 2*time.Second, "--timeout bounds a create beside others in its directory")
}

func testCopyByOtherUser(f fixture) {
	if os.Geteuid() != 0 {
		f.Skip("another user's process needs root")
	}
	f = f.startOwnMount("--allow-other")
	runAsUser := func(script string) error {
		// The user cannot enter the test's directories, so root changes to the mount first.
		command := exec.Command("setpriv", "--reuid=1000", "--regid=1000", "--clear-groups", "sh", "-ec", script)
		command.Dir = f.root
		return command.Run()
	}
	f.check(runAsUser("echo x > a; cp a b"))
	knownissue.Check(f.T, runAsUser("cp -p a c") == nil, "a user who is not the mount's can copy a file with its mode")
}
