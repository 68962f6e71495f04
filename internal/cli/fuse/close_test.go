//go:build fuse

package fuse_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// openLocked opens key in a, with a lock for waitForRelease.
func (f fixture) openLocked(a *agent, key string, flags int) int {
	f.Helper()
	descriptor := f.openInAgent(a, key, flags)
	f.checkCall(a, systemCall{Operation: "flock", Descriptor: descriptor, Flags: unix.LOCK_EX}, 0)
	return descriptor
}

// waitForRelease returns once the mount has served the RELEASE of the open that holds the lock on key.
func (f fixture) waitForRelease(key string) {
	f.Helper()
	file := f.open(key, os.O_RDONLY)
	f.check(errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_EX), unix.Flock(int(file.Fd()), unix.LOCK_UN), file.Close()))
}

func testTruncationKeepsLaterWrite(f fixture) {
	a := f.newAgent()
	for _, put := range []func(key, content string){f.putDirectly, func(key, content string) { f.put(key, []byte(content)) }} {
		f.put("f", []byte("old"))
		descriptor := f.openLocked(a, "f", unix.O_WRONLY|unix.O_TRUNC)
		duplicate := f.checkCall(a, systemCall{Operation: "dup", Descriptor: descriptor}, 0)
		f.closeInAgent(a, descriptor, 0)
		put("f", "later")
		f.closeInAgent(a, duplicate, 0)
		f.waitForRelease("f")
		f.checkStored("f", "later")
	}

	// The mapping delays the RELEASE that follows the last close.
	f.put("f", []byte("old"))
	file := f.open("f", os.O_RDWR|os.O_TRUNC)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
	f.check(errors.Join(err, unix.Flock(int(file.Fd()), unix.LOCK_EX), file.Close()))
	f.put("f", []byte("later"))
	f.check(unix.Munmap(mapping))
	f.waitForRelease("f")
	f.checkContent("f", "later")

	// A write that precedes the close is replaced, although the cache has not found it.
	descriptor := f.openLocked(a, "f", unix.O_WRONLY|unix.O_TRUNC)
	duplicate := f.checkCall(a, systemCall{Operation: "dup", Descriptor: descriptor}, 0)
	f.putDirectly("f", "earlier")
	f.closeInAgent(a, descriptor, 0)
	f.closeInAgent(a, duplicate, 0)
	f.checkStored("f", "")
}

func testFailedTruncation(f fixture) {
	a := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openLocked(a, "f", unix.O_WRONLY|unix.O_TRUNC)
	f.addFault(emulator.FaultError, 0, "PutObject")
	result := f.callAgent(a, systemCall{Operation: "close", Descriptor: descriptor})
	f.checkError(result.Errno, unix.EIO)
	f.waitForRelease("f")
	f.checkStored("f", "old")
}

// The other open stands for every search of /proc that ends in doubt, as after a timeout.
func testTruncationInDoubt(f fixture) {
	a := f.newAgent()
	f.put("f", []byte("old"))
	f.openInAgent(a, "f", unix.O_WRONLY)
	descriptor := f.openInAgent(a, "f", unix.O_WRONLY|unix.O_TRUNC)
	f.addFault(emulator.FaultError, 0, "PutObject")
	f.closeInAgent(a, descriptor, unix.EIO)
	f.clearFaults()

	f.put("g", []byte("old"))
	f.openInAgent(a, "g", unix.O_WRONLY)
	f.closeInAgent(a, f.openInAgent(a, "g", unix.O_WRONLY|unix.O_TRUNC), 0)
	f.checkStored("g", "")
	f.checkRetained("g", "old")
}

// A close costs a copy, unlike an fsync, but only for bytes that the file has not stored itself.
func testCopiesToTrash(f fixture) {
	a := f.newAgent()
	for key, test := range map[string]struct {
		previous  string
		flags     int
		operation string
		expected  int
	}{
		"closed":    {"old", unix.O_TRUNC, "close", 1},
		"synced":    {"old", unix.O_TRUNC, "fsync", 0},
		"was-empty": {"", unix.O_TRUNC, "close", 0},
		"appended":  {"old", unix.O_APPEND, "close", 0},
		"in-place":  {"old", 0, "close", 0},
	} {
		f.put(key, []byte(test.previous))
		descriptor := f.openInAgent(a, key, unix.O_WRONLY|test.flags)
		duplicate := f.checkCall(a, systemCall{Operation: "dup", Descriptor: descriptor}, 0)
		f.writeInAgent(a, descriptor, "first")
		f.checkCall(a, systemCall{Operation: test.operation, Descriptor: duplicate}, 0)
		f.writeInAgent(a, descriptor, "second")
		f.closeInAgent(a, descriptor, 0)
		f.checkCopyCount(key, test.expected)
	}

	f.put("closed-once", []byte("old"))
	descriptor := f.openInAgent(a, "closed-once", unix.O_WRONLY|unix.O_TRUNC)
	f.writeInAgent(a, descriptor, "new")
	f.closeInAgent(a, descriptor, 0)
	f.checkCopyCount("closed-once", 1)
}

// Another process, such as `sync FILE` or a backup's rename, stores an overwrite whose writer is then killed.
func testKillAfterStoreByAnotherProcess(f fixture) {
	for key, command := range map[string]string{"synced": "sync synced", "renamed": "mv renamed destination"} {
		f.put(key, []byte("old"))
		job := f.newAgent()
		f.writeInAgent(job, f.openInAgent(job, key, unix.O_WRONLY|unix.O_TRUNC), "half")
		f.runShell(command)
		f.check(job.kill())
		f.checkRetained(key, "old")
	}
}

// The first part is stored by the close of a duplicate, as in numpy.save, or by the exit of a script's first command.
func testKillAfterEarlyClose(f fixture) {
	for key, writeFirstPart := range map[string]func(job *agent, descriptor int){
		"duplicate": func(job *agent, descriptor int) {
			f.writeInAgent(job, descriptor, "first")
			f.closeInAgent(job, f.checkCall(job, systemCall{Operation: "dup", Descriptor: descriptor}, 0), 0)
		},
		"command": func(job *agent, descriptor int) {
			command := f.forkAgent(job, descriptor)
			f.writeInAgent(command, descriptor, "first")
			command.exit()
		},
	} {
		job := f.newAgent()
		f.put(key, []byte("old"))
		writeFirstPart(job, f.openInAgent(job, key, unix.O_WRONLY|unix.O_TRUNC))
		f.check(job.kill())
		f.checkStored(key, "first")
		f.checkRetained(key, "old")
	}
}

// The opener has closed its last descriptor, and a child or a mapping without a page fault writes the rest. The version at
// risk precedes the open, or is another client's write since.
func testKillAfterOpenersLastClose(f fixture) {
	for _, writer := range []string{"child", "mapping"} {
		for _, version := range []string{"before-open", "after-open"} {
			f.runInDirectory(writer+"-"+version, func(f fixture) {
				job := f.newAgent()
				if version == "before-open" {
					f.put("f", []byte("old"))
				}
				opener, descriptor := job, f.openLocked(job, "f", unix.O_RDWR|unix.O_CREAT|unix.O_TRUNC)
				if version == "after-open" {
					f.put("f", []byte("old"))
				}
				f.writeInAgent(opener, descriptor, "aa")
				change := systemCall{Operation: "increment", Length: 1}
				if writer == "child" {
					job, change = f.forkAgent(opener, descriptor), systemCall{Operation: "pwrite", Descriptor: descriptor, Data: "b"}
				} else {
					f.mapDescriptor(opener, descriptor, 1)
				}
				f.closeInAgent(opener, descriptor, 0)
				f.checkCall(job, change, 0)
				f.check(job.kill())
				f.waitForRelease("f")
				f.checkStored("f", "ba")
				f.checkRetained("f", "old")
			})
		}
	}
}

// The job hangs after a first close, as that of a shell's redirection, and is killed after its rerun has finished.
func testJobKilledAfterRerun(f fixture) {
	job := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openInAgent(job, "f", unix.O_WRONLY|unix.O_TRUNC)
	f.closeInAgent(job, f.checkCall(job, systemCall{Operation: "dup", Descriptor: descriptor}, 0), 0)
	f.writeInAgent(job, descriptor, "half")
	f.put("f", []byte("rerun"))
	f.check(job.kill())
	f.checkProtected("f", "rerun", "half")
}

func testSignalDuringTruncation(f fixture) {
	a := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openInAgent(a, "f", unix.O_WRONLY|unix.O_TRUNC)
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", a.pid))
	f.check(err)
	var isClosed atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for ; !isClosed.Load(); time.Sleep(time.Millisecond) {
			for _, thread := range threads {
				id, _ := strconv.Atoi(thread.Name())
				_ = unix.Tgkill(a.pid, id, unix.SIGURG) // Go handles it.
			}
		}
	})
	result, err := a.call(systemCall{Operation: "close", Descriptor: descriptor})
	isClosed.Store(true)
	group.Wait()
	f.check(err)
	f.checkError(result.Errno, syscall.Errno(0))
	f.checkStored("f", "")
}

func testTruncationBesideOpeningProcess(f fixture) {
	parent := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openLocked(parent, "f", unix.O_WRONLY|unix.O_TRUNC)
	child := f.forkAgent(parent, descriptor)
	f.closeInAgent(parent, descriptor, 0)
	f.checkProtected("f", "old", "")
	child.exit()
	f.checkStored("f", "")
	f.checkRetained("f", "old")
}

func testCrashedWriter(f fixture) {
	for _, signal := range []string{"SEGV", "ABRT", "BUS", "KILL", "TERM"} {
		f.put(signal, []byte("old"))
		discardCount := f.countDiscards()
		f.runShell(fmt.Sprintf(`sh -c 'ulimit -c 0; exec 3> %s; kill -%[1]s $$' || true`, signal))
		f.waitUntil("the mount has released the file", func() bool { return f.isSidecar || f.countDiscards() > discardCount })
		f.checkProtected(signal, "old", "")
	}
}

func testKilledCreator(f fixture) {
	a := f.newAgent()
	f.openLocked(a, "f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	f.put("f", []byte("another client's"))
	f.check(a.kill())
	f.waitForRelease("f")
	f.checkProtected("f", "another client's", "")
}

func testKilledOverwriter(f fixture) {
	for _, hasChild := range []bool{false, true} {
		parent, key := f.newAgent(), fmt.Sprint("f-", hasChild)
		f.put(key, []byte("complete"))
		descriptor := f.openLocked(parent, key, unix.O_WRONLY|unix.O_TRUNC)
		f.writeInAgent(parent, descriptor, "half")
		last := parent
		if hasChild {
			last = f.forkAgent(parent, descriptor)
		}
		f.check(parent.kill())
		last.exit()
		f.checkProtected(key, "complete", "half")
		stored := f.readStored(key)
		f.runShell("printf + >> " + key)
		f.waitForRelease(key)
		f.checkStored(key, stored+"+")
	}
}

// The orphan of a killed overwriter holds the descriptor, and does nothing with it.
func testOrphanOfKilledOverwriter(f fixture) {
	for command, expected := range map[string]string{"printf + >> f": "+", "sync f": "", "mv f g && mv g f": ""} {
		for _, version := range []string{"complete", "later"} {
			parent := f.newAgent()
			f.put("f", []byte("complete"))
			descriptor := f.openLocked(parent, "f", unix.O_WRONLY|unix.O_TRUNC)
			f.writeInAgent(parent, descriptor, "half")
			orphan := f.forkAgent(parent, descriptor)
			f.check(parent.kill())
			f.put("f", []byte(version))
			f.runShell(command)
			orphan.exit()
			f.waitForRelease("f")
			f.checkStored("f", version+expected)
		}
	}
}

// openAndKillParent overwrites "old;" in key from a new agent, and kills that once it has forked.
func (f fixture) openAndKillParent(key string) (orphan *agent, descriptor int) {
	f.Helper()
	parent := f.newAgent()
	f.put(key, []byte("old;"))
	descriptor = f.openLocked(parent, key, unix.O_WRONLY|unix.O_TRUNC|unix.O_APPEND)
	orphan = f.forkAgent(parent, descriptor)
	f.check(parent.kill())
	return orphan, descriptor
}

func testAppendBesideWritingOrphan(f fixture) {
	orphan, descriptor := f.openAndKillParent("f")
	f.writeInAgent(orphan, descriptor, "orphan;")
	f.runShell("printf 'appended;' >> f")
	f.writeInAgent(orphan, descriptor, "last")
	f.closeInAgent(orphan, descriptor, 0)
	f.checkContent("f", "orphan;appended;last")
}

// An open between the kill and the orphan's first write gets another file, whose writes the orphan must not replace.
func testWriteBeforeOrphanWrites(f fixture) {
	for command, expected := range map[string]string{"printf new >> f": "old;new", "printf new > f": "new"} {
		orphan, descriptor := f.openAndKillParent("f")
		f.runShell(command)
		f.writeInAgent(orphan, descriptor, "orphan;")
		f.closeInAgent(orphan, descriptor, unix.ESTALE)
		f.waitForRelease("f")
		f.checkContent("f", expected)
	}
}

// The opener is killed first, then its writing child, and an idle process still holds the descriptor.
func testKilledWritingOrphan(f fixture) {
	parent := f.newAgent()
	f.put("f", []byte("old;"))
	descriptor := f.openLocked(parent, "f", unix.O_WRONLY|unix.O_TRUNC)
	writer, idle := f.forkAgent(parent, descriptor), f.forkAgent(parent, descriptor)
	f.writeInAgent(writer, descriptor, "half;")
	f.check(errors.Join(parent.kill(), writer.kill()))
	f.put("f", []byte("later;"))
	f.runShell("printf + >> f")
	idle.exit()
	f.waitForRelease("f")
	f.checkStored("f", "later;+")
}

// openAndKillChild overwrites key with "parent;" from a new agent, and "child;" from its child, which it then kills.
func (f fixture) openAndKillChild(key string) (parent *agent, descriptor int) {
	f.Helper()
	parent = f.newAgent()
	f.put(key, []byte("old"))
	descriptor = f.openInAgent(parent, key, unix.O_WRONLY|unix.O_TRUNC|unix.O_APPEND)
	f.writeInAgent(parent, descriptor, "parent;")
	child := f.forkAgent(parent, descriptor)
	f.writeInAgent(child, descriptor, "child;")
	f.check(child.kill())
	return parent, descriptor
}

func testCloseAfterKilledChild(f fixture) {
	parent, descriptor := f.openAndKillChild("closed")
	f.closeInAgent(parent, descriptor, 0)
	f.checkStored("closed", "parent;child;")

	parent, _ = f.openAndKillChild("exited")
	parent.exit()
	f.checkStored("exited", "parent;child;")
}

func testAppendAfterKilledChild(f fixture) {
	parent, descriptor := f.openAndKillChild("log")
	f.runShell("printf 'first;' >> log")
	f.writeInAgent(parent, descriptor, "synced;")
	f.checkCall(parent, systemCall{Operation: "fsync", Descriptor: descriptor}, 0)
	f.runShell("printf 'second;' >> log")
	f.writeInAgent(parent, descriptor, "last")
	f.closeInAgent(parent, descriptor, 0)
	f.checkContent("log", "parent;child;first;synced;second;last")
}

func testRenameAfterKilledChild(f fixture) {
	parent, descriptor := f.openAndKillChild("result.tmp")
	f.checkCall(parent, systemCall{Operation: "rename", Name: "result.tmp", NewName: "result"}, 0)
	f.checkStored("result", "parent;child;")
	f.closeInAgent(parent, descriptor, 0)
}

// The close of the remaining process stores the file, but not over another client's write.
func testCloseAfterKilledParent(f fixture) {
	for key, expected := range map[string]syscall.Errno{"existing": unix.ESTALE, "new": unix.EEXIST, "unchanged": 0} {
		if key != "new" {
			f.put(key, []byte("old"))
		}
		parent := f.newAgent()
		descriptor := f.openInAgent(parent, key, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
		f.writeInAgent(parent, descriptor, "parent")
		child, stored := f.forkAgent(parent, descriptor), "parent"
		if expected != 0 {
			stored = "another client's"
			f.put(key, []byte(stored))
		}
		f.check(parent.kill())
		f.closeInAgent(child, descriptor, expected)
		f.checkStored(key, stored)
	}
	f.checkRetained("unchanged", "old")
}

func testRenameOfEmptiedFile(f fixture) {
	a := f.newAgent()
	f.put("result.tmp", []byte("old"))
	descriptor := f.openInAgent(a, "result.tmp", unix.O_WRONLY|unix.O_TRUNC)
	f.checkCall(a, systemCall{Operation: "rename", Name: "result.tmp", NewName: "result"}, 0)
	f.checkStored("result", "")
	f.closeInAgent(a, descriptor, 0)
}

// The output of a command that is killed is stored, as that of `command > log` must be.
func testKilledCommand(f fixture) {
	a := f.newAgent()
	f.put("log", []byte("old"))
	descriptor := f.openInAgent(a, "log", unix.O_WRONLY|unix.O_TRUNC)
	duplicate := f.checkCall(a, systemCall{Operation: "dup", Descriptor: descriptor}, 0)
	f.closeInAgent(a, descriptor, 0)
	f.writeInAgent(a, duplicate, "output")
	f.check(a.kill())
	f.checkStored("log", "output")
	f.checkRetained("log", "old")
}

func testAppendBesideOverwriter(f fixture) {
	a := f.newAgent()
	idle := f.openInAgent(a, "log", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	f.writeInAgent(a, idle, "start;")
	f.checkCall(a, systemCall{Operation: "fsync", Descriptor: idle}, 0)
	appender := f.openInAgent(a, "log", unix.O_WRONLY|unix.O_APPEND)
	f.writeInAgent(a, appender, "this mount;")
	f.put("log", []byte("start;another client;"))
	f.closeInAgent(a, appender, unix.ESTALE)
	f.closeInAgent(a, idle, unix.ESTALE)
	f.checkContent("log", "start;another client;")
}

// After an upload with an unknown outcome, a version with equal bytes may be another client's.
func testEqualVersionOfAnotherClient(f fixture) {
	a := f.newAgent()
	f.put("log", []byte("a"))
	for _, test := range []struct {
		key, written, stored string
		flags                int
	}{{"lock", "", "", unix.O_CREAT | unix.O_EXCL}, {"log", "b", "ab", unix.O_APPEND}} {
		descriptor := f.openInAgent(a, test.key, unix.O_WRONLY|test.flags)
		f.writeInAgent(a, descriptor, test.written)
		failUpload := func() {
			f.addFault(emulator.FaultError, 0, "PutObject")
			f.checkCall(a, systemCall{Operation: "fsync", Descriptor: descriptor}, unix.EIO)
			f.clearFaults()
		}
		// The worker reads the object's properties before an append, and then refuses one to a replaced version for certain.
		if test.flags == unix.O_APPEND {
			failUpload()
		}
		f.put(test.key, []byte(test.stored))
		failUpload()
		f.writeInAgent(a, descriptor, "more")
		f.closeInAgent(a, descriptor, unix.EIO)
		f.checkStored(test.key, test.stored)
	}
}

func testOwnLateUpload(f fixture) {
	a := f.newAgent()
	for _, isReopened := range []bool{false, true} {
		key := fmt.Sprint("log-", isReopened)
		f.put(key, []byte("1"))
		descriptor := f.openInAgent(a, key, unix.O_WRONLY|unix.O_APPEND)
		f.writeInAgent(a, descriptor, "2")
		f.addFault(emulator.FaultApplyLate, 0, "PutObject")
		f.checkCall(a, systemCall{Operation: "fsync", Descriptor: descriptor}, unix.EIO)
		f.clearFaults()
		f.waitUntil("the store has applied the upload", func() bool { return f.readStored(key) == "12" })
		if isReopened {
			f.check(f.client.Sync(f.Context(), f.getObjectPath(key)))
			f.runShell("printf 3 >> " + key)
		} else {
			f.writeInAgent(a, descriptor, "3")
		}
		f.writeInAgent(a, descriptor, "4")
		f.closeInAgent(a, descriptor, 0)
		f.checkContent(key, "1234")
	}
}

// A call must fail if both requests of its worker fail, since the store can still apply them.
func testPendingAttempt(f fixture) {
	a := f.newAgent()
	f.put("state", []byte("idle"))
	descriptor := f.openInAgent(a, "state", unix.O_WRONLY|unix.O_TRUNC)
	f.writeInAgent(a, descriptor, "running")
	f.addFault(emulator.FaultApplyLate, 2, "PutObject")
	f.closeInAgent(a, descriptor, unix.EIO)
	f.checkContent("state", "running") // A shell would have ignored the error.

	f.addFault(emulator.FaultApplyLate, 2, "DeleteObject")
	f.checkError(syscall.Unlink(f.getPath("state")), syscall.EIO)
	f.put("applied", nil)
	f.addFault(emulator.FaultLoseResponse, 1, "DeleteObject")
	f.check(syscall.Unlink(f.getPath("applied")))

	// After one failed request the call succeeds, and that request cannot undo a later write of the earlier bytes.
	for operation, change := range map[string]func(path string) error{
		"PutObject":    func(path string) error { return os.WriteFile(path, []byte("running"), 0o644) },
		"DeleteObject": syscall.Unlink,
	} {
		f.put(operation, []byte("idle"))
		f.addFault(emulator.FaultApplyLate, 1, operation)
		f.check(change(f.getPath(operation)))
		f.put(operation, []byte("idle"))
		f.clearFaults()
		f.checkStored(operation, "idle")
	}
}

// The version that a file was opened on is no evidence that its upload was applied.
func testFailedRewriteOfEqualBytes(f fixture) {
	a := f.newAgent()
	f.put("_SUCCESS", nil)
	descriptor := f.openInAgent(a, "_SUCCESS", unix.O_WRONLY|unix.O_TRUNC)
	f.addFault(emulator.FaultError, 0, "PutObject")
	f.closeInAgent(a, descriptor, unix.EIO)
	f.clearFaults()

	const size = 9 << 20
	f.put("large", make([]byte, size))
	f.checkMounted("large", string(make([]byte, size)))
	f.putDirectly("large", "other")
	descriptor = f.openInAgent(a, "large", unix.O_WRONLY|unix.O_TRUNC)
	f.checkCall(a, systemCall{Operation: "ftruncate", Descriptor: descriptor, Length: size}, 0)
	f.addFault(emulator.FaultError, 0, "CreateMultipartUpload")
	f.closeInAgent(a, descriptor, unix.EIO)
}

func testAppendKeepsNewAttributes(f fixture) {
	a := f.newAgent()
	f.put("f", []byte("text"))
	descriptor := f.openInAgent(a, "f", unix.O_WRONLY|unix.O_APPEND)
	f.writeInAgent(a, descriptor, "+")
	attributes, err := client.NewAttributes(map[string]string{"x-amz-meta-state": "approved"})
	f.check(err)
	_, err = f.client.Put(f.Context(), f.getObjectPath("f"), []byte("text"), client.PutOptions{Attributes: attributes})
	f.check(err)
	f.closeInAgent(a, descriptor, 0)
	info, err := f.direct.Head(f.Context(), f.getObjectPath("f"))
	f.check(err)
	f.checkEqual("the metadata", info.Attributes.Get("x-amz-meta-state"), "approved")
}

func testRetryByAnotherOpen(f fixture) {
	a := f.newAgent()
	f.put("log", []byte("first;"))
	writer, other := f.openLocked(a, "log", unix.O_WRONLY|unix.O_APPEND), f.openInAgent(a, "log", unix.O_WRONLY|unix.O_APPEND)
	f.writeInAgent(a, writer, "second;")
	f.addFault(emulator.FaultError, 0, "PutObject")
	f.closeInAgent(a, writer, unix.EIO)
	f.clearFaults()
	f.waitForRelease("log")
	f.closeInAgent(a, other, 0)
	f.checkStored("log", "first;second;")
}

func testFailedDownload(f fixture) {
	a := f.newAgent()
	f.putDirectly("table", "aaaabbbb")
	f.check(f.client.SyncPrefix(f.Context(), f.prefix))
	descriptor := f.openLocked(a, "table", unix.O_RDWR)
	f.addFault(emulator.FaultError, 0, "GetObject")
	f.checkCall(a, systemCall{Operation: "pwrite", Descriptor: descriptor, Data: "AAAA"}, unix.EIO)
	f.clearFaults()
	f.checkCall(a, systemCall{Operation: "pwrite", Descriptor: descriptor, Data: "BBBB", Offset: 4}, unix.EIO)
	f.closeInAgent(a, descriptor, unix.EIO)
	f.waitForRelease("table")
	f.checkContent("table", "aaaabbbb")
}

// mapFile maps a file in an agent. A page fault in this process would stall its garbage collector.
func (f fixture) mapFile(a *agent, key string, length int64) (descriptor int) {
	f.Helper()
	descriptor = f.openLocked(a, key, unix.O_RDWR)
	f.mapDescriptor(a, descriptor, length)
	return descriptor
}

func (f fixture) mapDescriptor(a *agent, descriptor int, length int64) {
	f.Helper()
	result := f.callAgent(a, systemCall{Operation: "mmap", Descriptor: descriptor, Length: length})
	if result.Errno == unix.ENODEV {
		f.Skip("the kernel is older than Linux 6.6")
	}
	f.checkError(result.Errno, syscall.Errno(0))
}

func testWritesBesideMapping(f fixture) {
	const writeCount = 2000
	mapper, writer := f.newAgent(), f.newAgent()
	f.put("table", make([]byte, 4096))
	f.mapFile(mapper, "table", 4096)
	descriptor := f.openInAgent(writer, "table", unix.O_WRONLY)
	var isDone atomic.Bool
	mapperErrors := make(chan error)
	go func() {
		var err error
		for err == nil && !isDone.Load() {
			_, err = mapper.call(systemCall{Operation: "increment", Offset: 4095, Length: 1 << 20})
		}
		mapperErrors <- err
	}()
	for offset := range int64(writeCount) {
		f.checkCall(writer, systemCall{Operation: "pwrite", Descriptor: descriptor, Data: "x", Offset: offset}, 0)
	}
	isDone.Store(true)
	f.check(<-mapperErrors)
	mapper.exit()
	f.closeInAgent(writer, descriptor, 0)
	f.checkEqual("the number of stored writes", fmt.Sprint(bytes.Count([]byte(f.readStored("table"))[:writeCount], []byte("x"))), fmt.Sprint(writeCount))
}

// A mount that waits in the kernel for its own reply cannot exit, and so cannot be replaced.
func testKillBesideMapping(f fixture) {
	f.put("table", make([]byte, 4096))
	for range 8 {
		f := f.startOwnMount()
		mapper, writer := f.newAgent(), f.newAgent()
		f.mapFile(mapper, "table", 4096)
		descriptor := f.openInAgent(writer, "table", unix.O_WRONLY)
		var group sync.WaitGroup
		var writeCount atomic.Int64
		group.Go(func() { _, _ = mapper.call(systemCall{Operation: "increment", Offset: 4095, Length: 1 << 60}) })
		group.Go(func() {
			for ; ; writeCount.Add(1) {
				if result, err := writer.call(systemCall{Operation: "pwrite", Descriptor: descriptor, Data: "x"}); err != nil || result.Errno != 0 {
					return
				}
			}
		})
		f.waitUntil("both agents are busy", func() bool { return writeCount.Load() > 50 })
		f.mount.Signal(syscall.SIGKILL)
		select {
		case <-f.mount.Exited():
		case <-time.After(20 * time.Second):
			f.Error("the mount has not exited 20 s after SIGKILL")
			_ = unix.Unmount(f.root, unix.MNT_FORCE)
		}
		_ = mapper.kill() // It may have died of SIGBUS.
		group.Wait()
		f.check(exec.Command("fusermount3", "-u", "-z", f.root).Run())
		if f.Failed() {
			return
		}
	}
}

// changeAfterClose stores "a", and changes it to "b" through a mapping whose descriptor is closed.
func (f fixture) changeAfterClose(key string) *agent {
	f.Helper()
	a := f.newAgent()
	f.put(key, []byte("a"))
	f.closeInAgent(a, f.mapFile(a, key, 1), 0)
	f.checkCall(a, systemCall{Operation: "increment", Length: 1}, 0)
	return a
}

// waitForSavedFile returns the name of the file in which the mount has saved the unstored content of key.
func (f fixture) waitForSavedFile(key string) (name string) {
	f.Helper()
	pattern := regexp.MustCompile(regexp.QuoteMeta(string(f.getObjectPath(key))) + ` saved_file=(\S+)`)
	f.waitUntil("the mount has logged the saved file", func() bool {
		if match := pattern.FindStringSubmatch(f.readFile(f.mount.LogPath)); match != nil {
			name = match[1]
		}
		return name != ""
	})
	f.Cleanup(func() { _ = os.Remove(name) })
	return name
}

func testRefusedMappingAfterClose(f fixture) {
	var result callResult
	suffix := strings.Repeat("x", 2*os.Getpagesize())
	for _, key := range []string{"written", "only-mapped"} {
		a := f.newAgent()
		f.put(key, []byte("a"+suffix))
		descriptor := f.mapFile(a, key, 1)
		if key == "written" {
			f.writeInAgent(a, descriptor, "a")
		}
		f.closeInAgent(a, descriptor, 0)
		f.checkCall(a, systemCall{Operation: "increment", Length: 1}, 0)
		f.put(key, []byte("another client's"))
		result = f.callAgent(a, systemCall{Operation: "munmap"})
		f.waitForRelease(key)
		f.checkStored(key, "another client's")
		f.checkEqual("the saved file", f.readFile(f.waitForSavedFile(key)), "b"+suffix)
		f.checkDropped(key, "b"+suffix)
	}
	knownissue.Check(f.T, result.Errno != 0, "munmap reports that the changes to its mapping were refused")
}

// No call can report these failures, so the mount must outlast them.
func testOutageAfterClose(f fixture) {
	const timeout = 500 * time.Millisecond
	f = f.startOwnMount(fmt.Sprint("--timeout=", timeout))
	f.checkCall(f.changeAfterClose("without-fault"), systemCall{Operation: "munmap"}, 0)
	f.waitForRelease("without-fault")
	f.checkStored("without-fault", "b")

	a := f.changeAfterClose("f")
	f.addFault(emulator.FaultError, 0, "PutObject")
	f.checkCall(a, systemCall{Operation: "munmap"}, 0)
	savedName := f.waitForSavedFile("f")
	time.Sleep(3 * timeout)
	f.clearFaults()
	f.waitUntil("the saved file is removed", func() bool { return f.readFile(savedName) == absent })
	f.checkStored("f", "b")

	// The upload needs the file's attributes.
	for _, kind := range []emulator.FaultKind{emulator.FaultError, emulator.FaultHoldRequest} {
		key, suffix := string(kind), strings.Repeat("x", 2*os.Getpagesize())
		f.put(key, []byte("a"+suffix))
		f.closeInAgent(a, f.mapFile(a, key, 1), 0)
		f.checkCall(a, systemCall{Operation: "increment", Length: 1}, 0)
		clustertest.RunCommand(f, f.cluster, "evict", "s3://"+string(f.prefix))
		f.addFault(kind, 0, "GetObject", "HeadObject")
		if kind == emulator.FaultHoldRequest {
			f.check(f.client.SyncPrefix(f.Context(), f.prefix))
		}
		f.checkCall(a, systemCall{Operation: "munmap"}, 0)
		savedName := f.waitForSavedFile(key)
		f.checkEqual("the saved file", f.readFile(savedName), "b"+suffix)
		f.clearFaults()
		f.waitUntil("the saved file is removed", func() bool { return f.readFile(savedName) == absent })
		f.checkStored(key, "b"+suffix)
	}

	a = f.changeAfterClose("at-shutdown")
	f.addFault(emulator.FaultError, 0, "PutObject")
	f.checkCall(a, systemCall{Operation: "munmap"}, 0)
	savedName = f.waitForSavedFile("at-shutdown")
	f.mount.Signal(syscall.SIGTERM)
	if exit, _ := errors.AsType[*exec.ExitError](f.mount.Wait()); exit == nil || exit.ExitCode() != 1 {
		f.Fatalf("the mount ended with %v, expected the exit status 1", exit)
	}
	f.checkEqual("the saved file after the shutdown", f.readFile(savedName), "b")
}

func testLockDuringOutageAfterClose(f fixture) {
	a := f.changeAfterClose("f")
	f.addFault(emulator.FaultError, 0, "PutObject")
	f.checkCall(a, systemCall{Operation: "munmap"}, 0)
	savedName, file := f.waitForSavedFile("f"), f.open("f", os.O_RDONLY)
	f.waitUntil("the lock is free", func() bool { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil })
	f.checkMounted("f", "b")
	f.clearFaults()
	f.waitUntil("the saved file is removed", func() bool { return f.readFile(savedName) == absent })
	f.checkStored("f", "b")
}

// The first attempts have an unknown outcome, and another client then removes the file.
func testConflictAfterOutageAfterClose(f fixture) {
	a := f.changeAfterClose("f")
	_, err := f.control.AddFault(f.Context(), emulator.Fault{Kind: emulator.FaultError, Prefix: f.getObjectPath("f"), Operations: []string{"PutObject"}})
	f.check(err)
	f.checkCall(a, systemCall{Operation: "munmap"}, 0)
	f.waitForSavedFile("f")
	f.check(f.direct.Delete(f.Context(), f.getObjectPath("f"), object.MutationOptions{}))
	f.clearFaults()
	f.waitUntil("the mount has given the upload up", func() bool { return f.countDiscards() == 1 })
	f.checkAbsent("f")
	f.checkDropped("f", "b")

	// This rename precedes the next attempt.
	a = f.changeAfterClose("f2")
	_, err = f.control.AddFault(f.Context(), emulator.Fault{Kind: emulator.FaultError, Prefix: f.getObjectPath("f"), Operations: []string{"PutObject"}})
	f.check(err)
	f.checkCall(a, systemCall{Operation: "munmap"}, 0)
	f.waitForSavedFile("f2")
	f.put("other", []byte("another client's"))
	_, err = f.client.Copy(f.Context(), f.getObjectPath("f2"), f.getObjectPath("other"))
	f.check(err)
	f.clearFaults()
	f.check(os.Rename(f.getPath("f2"), f.getPath("g")))
	f.waitUntil("the mount has given the upload up", func() bool { return f.countDiscards() == 2 })
	f.checkStored("g", "another client's")
}
