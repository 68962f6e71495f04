//go:build fuse

package fuse_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/client"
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

func testEmptyingKeepsLaterWrite(f fixture) {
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
	f.waitForRelease("f")
	f.checkStored("f", "")
}

func testFailedEmptying(f fixture) {
	a := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openLocked(a, "f", unix.O_WRONLY|unix.O_TRUNC)
	f.addFault(emulator.FaultError, 0, "PutObject")
	result := f.callAgent(a, systemCall{Operation: "close", Descriptor: descriptor})
	f.waitForRelease("f")
	f.checkStored("f", "old")
	f.checkOutsideSidecar(result.Errno == unix.EIO, "close reports that the empty file was not stored")
}

// The other open stands for every search of /proc that ends in doubt, as after a timeout.
func testEmptyingInDoubt(f fixture) {
	a := f.newAgent()
	f.put("f", []byte("old"))
	f.openInAgent(a, "f", unix.O_WRONLY)
	descriptor := f.openLocked(a, "f", unix.O_WRONLY|unix.O_TRUNC)
	f.addFault(emulator.FaultError, 0, "PutObject")
	result := f.callAgent(a, systemCall{Operation: "close", Descriptor: descriptor})
	f.clearFaults()
	f.waitForRelease("f")
	knownissue.Check(f.T, result.Errno == unix.EIO, "the last close of an emptied file returns the result of its upload")
}

func testSignalDuringEmptying(f fixture) {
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
	f.checkOutsideSidecar(result.Errno == 0, "a handled signal does not fail the close of an emptied file")
}

func testEmptyingBesideHolder(f fixture) {
	parent := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openLocked(parent, "f", unix.O_WRONLY|unix.O_TRUNC)
	child := f.forkAgent(parent, descriptor)
	f.closeInAgent(parent, descriptor, 0)
	f.checkStored("f", "old")
	child.exit()
	if f.isSidecar {
		f.waitForRelease("f")
	}
	f.checkStored("f", "")
}

func testCrashedWriter(f fixture) {
	keptCount, signals := 0, []string{"SEGV", "ABRT", "BUS"}
	for _, signal := range signals {
		f.put("f", []byte("old"))
		f.runShell(fmt.Sprintf(`sh -c 'ulimit -c 0; exec 3> f; kill -%s $$' || true`, signal))
		f.waitUntil("the mount has released the file", func() bool { return f.countDiscards() > keptCount || f.readStored("f") == "" })
		if f.readStored("f") == "old" {
			keptCount++
		}
	}
	f.checkOutsideSidecar(keptCount == len(signals), "a crash before the first write keeps the previous version")
}

func testKilledCreator(f fixture) {
	a := f.newAgent()
	f.openLocked(a, "f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	f.put("f", []byte("another client's"))
	f.check(a.kill())
	f.waitForRelease("f")
	f.checkContent("f", "another client's")
}

func testKilledOverwriter(f fixture) {
	for _, hasChild := range []bool{false, true} {
		parent := f.newAgent()
		f.put("f", []byte("complete"))
		descriptor := f.openLocked(parent, "f", unix.O_WRONLY|unix.O_TRUNC)
		f.writeInAgent(parent, descriptor, "half")
		last := parent
		if hasChild {
			last = f.forkAgent(parent, descriptor)
		}
		f.check(parent.kill())
		last.exit()
		f.runShell("printf + >> f")
		f.waitForRelease("f")
		f.checkOutsideSidecar(f.readStored("f") == "complete+", "a writer that is killed after its first write keeps the previous version")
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

// The close of the remaining process still replaces another client's write, whether or not the file is new.
func testCloseAfterKilledParent(f fixture) {
	f.put("existing", []byte("old"))
	for _, key := range []string{"existing", "new"} {
		parent := f.newAgent()
		descriptor := f.openInAgent(parent, key, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
		f.writeInAgent(parent, descriptor, "parent")
		child := f.forkAgent(parent, descriptor)
		f.put(key, []byte("another client's"))
		f.check(parent.kill())
		f.checkStored(key, "another client's")
		f.closeInAgent(child, descriptor, 0)
		f.checkStored(key, "parent")
	}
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
		f.put(test.key, []byte(test.stored))
		f.addFault(emulator.FaultError, 0, "PutObject")
		f.checkCall(a, systemCall{Operation: "fsync", Descriptor: descriptor}, unix.EIO)
		f.clearFaults()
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

// A call must fail while the store can still apply one of its attempts.
func testPendingAttempt(f fixture) {
	a := f.newAgent()
	f.put("state", []byte("idle"))
	descriptor := f.openInAgent(a, "state", unix.O_WRONLY|unix.O_TRUNC)
	f.writeInAgent(a, descriptor, "running")
	f.addFault(emulator.FaultApplyLate, 1, "PutObject")
	f.closeInAgent(a, descriptor, unix.EIO)
	f.checkContent("state", "running") // A shell would have ignored the error.

	f.addFault(emulator.FaultApplyLate, 1, "DeleteObject")
	f.checkError(syscall.Unlink(f.getPath("state")), syscall.EIO)
	f.put("applied", nil)
	f.addFault(emulator.FaultLoseResponse, 1, "DeleteObject")
	f.check(syscall.Unlink(f.getPath("applied")))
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
	result := f.callAgent(a, systemCall{Operation: "mmap", Descriptor: descriptor, Length: length})
	if result.Errno == unix.ENODEV {
		f.Skip("the kernel is older than Linux 6.6")
	}
	f.checkError(result.Errno, syscall.Errno(0))
	return descriptor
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

func testMappingAfterClose(f fixture) {
	a := f.newAgent()
	f.put("f", []byte("a"))
	f.closeInAgent(a, f.mapFile(a, "f", 1), 0)
	f.checkCall(a, systemCall{Operation: "increment", Length: 1}, 0)
	f.checkCall(a, systemCall{Operation: "munmap"}, 0)
	f.waitForRelease("f")
	f.checkStored("f", "b")

	f.closeInAgent(a, f.mapFile(a, "f", 1), 0)
	f.checkCall(a, systemCall{Operation: "increment", Length: 1}, 0)
	f.addFault(emulator.FaultError, 0, "PutObject")
	result := f.callAgent(a, systemCall{Operation: "munmap"})
	f.waitForRelease("f")
	knownissue.Check(f.T, result.Errno != 0 || f.readStored("f") == "c", "munmap stores the changes or reports a failure")
}

// No call can report these failures, so the mount must outlast them.
func testOutageAfterClose(f fixture) {
	const failureCount = 5 // above the attempts of one upload
	a := f.newAgent()
	f.put("mapped", []byte("a"))
	f.closeInAgent(a, f.mapFile(a, "mapped", 1), 0)
	f.checkCall(a, systemCall{Operation: "increment", Length: 1}, 0)
	f.addFault(emulator.FaultError, failureCount, "PutObject")
	f.checkCall(a, systemCall{Operation: "munmap"}, 0)
	f.waitForRelease("mapped")
	f.checkStored("mapped", "b")

	if f.isSidecar {
		f.put("emptied", []byte("old"))
		descriptor := f.openLocked(a, "emptied", unix.O_WRONLY|unix.O_TRUNC)
		f.addFault(emulator.FaultError, failureCount, "PutObject")
		f.closeInAgent(a, descriptor, 0)
		f.waitForRelease("emptied")
		f.checkStored("emptied", "")
	}
}
