//go:build fuse

package fuse_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func testRenameOfDirtyMapping(f fixture) {
	for index, test := range []struct {
		flags               int
		source, destination string
		key                 string
	}{
		{0, "d/f", "g", "g"},
		{unix.O_TRUNC, "d/f", "d/g", "d/g"},
		{unix.O_CREAT | unix.O_EXCL, "d/f", "g", "g"},
		{0, "d", "e", "e/f"},
		{unix.O_TRUNC, "d", "other/e", "other/e/f"},
	} {
		f.runInDirectory(fmt.Sprint(index), func(f fixture) {
			a := f.newAgent()
			f.runShell("mkdir d other")
			if test.flags&unix.O_EXCL == 0 {
				f.put("d/f", []byte{0})
			}
			descriptor := f.openInAgent(a, "d/f", unix.O_RDWR|test.flags)
			f.checkCall(a, systemCall{Operation: "ftruncate", Descriptor: descriptor, Length: 1}, 0)
			f.mapDescriptor(a, descriptor, 1)
			f.checkCall(a, systemCall{Operation: "increment", Length: 'b'}, 0)
			f.checkCall(a, systemCall{Operation: "rename", Name: test.source, NewName: test.destination}, 0)
			f.checkStored(test.key, "b")
			f.checkCall(a, systemCall{Operation: "increment", Length: 1}, 0)
			a.exit()
			f.checkStored(test.key, "c")
		})
	}
}

// After a lazy unmount, the write-back cannot reach the file by its name.
func testRenameWithoutWriteBack(f fixture) {
	f = f.startOwnMount()
	a := f.newAgent()
	f.put("f", []byte("a"))
	f.mapFile(a, "f", 1)
	f.checkCall(a, systemCall{Operation: "increment", Length: 1}, 0)
	directory := int(f.open("", os.O_RDONLY).Fd())
	f.check(exec.Command("fusermount3", "-u", "-z", f.root).Run())
	f.check(os.WriteFile(f.getPath("f"), nil, 0o644))
	f.checkError(unix.Renameat(directory, "f", directory, "g"), unix.EBUSY)
	f.checkStored("f", "a")
	f.checkStored("g", absent)
}

// The write-back of a rename waits for another process's upload of the file.
func testKillDuringWriteBack(f fixture) {
	f = f.startOwnMount()
	a, writer := f.newAgent(), f.newAgent()
	f.put("d/f", []byte("a"))
	f.mapFile(a, "d/f", 1)
	f.checkCall(a, systemCall{Operation: "increment", Length: 1}, 0)
	descriptor := f.openInAgent(writer, "d/f", unix.O_WRONLY)
	f.writeInAgent(writer, descriptor, "c")
	id, err := f.control.AddFault(f.Context(), emulator.Fault{Kind: emulator.FaultHoldRequest, Prefix: f.prefix, Operations: []string{"PutObject"}})
	f.check(err)
	f.check(writer.encoder.Encode(systemCall{Operation: "fsync", Descriptor: descriptor}))
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.check(a.encoder.Encode(systemCall{Operation: "rename", Root: f.root, Name: "d", NewName: "e"}))
	f.waitUntil("the write-back waits for the mount", func() bool { return isBlockedInOpen(f.mount.PID()) })
	f.mount.Signal(syscall.SIGKILL)
	f.check(a.connection.SetDeadline(time.Now().Add(20 * time.Second)))
	var result callResult
	err = a.decoder.Decode(&result)
	_ = unix.Unmount(f.root, unix.MNT_FORCE|unix.MNT_DETACH)
	f.check(err)
	f.checkError(result.Errno, unix.ECONNABORTED)
}

// isBlockedInOpen reports whether a thread of a process or of its children waits in openat.
func isBlockedInOpen(processID int) bool {
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err != nil || (process.PID != processID && stat.PPID != processID) {
			continue
		}
		names, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", process.PID))
		for _, name := range names {
			if call, _ := os.ReadFile(name); strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_OPENAT, " ")) {
				return true
			}
		}
	}
	return false
}

func (f fixture) lockInAgent(a *agent, descriptor, kind int, expected syscall.Errno) {
	f.Helper()
	f.checkCall(a, systemCall{Operation: "process lock", Descriptor: descriptor, Flags: kind}, expected)
}

// The calls are those of SQLite in WAL mode, whose read-only connection opens the log for writing.
func testReaderAcrossWALCheckpoint(f fixture) {
	for readerFlags, checkpointErr := range map[int]syscall.Errno{unix.O_RDWR: 0, unix.O_RDONLY: unix.EBUSY} {
		reader, writer, database := f.newAgent(), f.newAgent(), fmt.Sprint("database-", readerFlags)
		f.put(database, []byte("0"))
		readerDatabase := f.openInAgent(reader, database, readerFlags)
		f.lockInAgent(reader, readerDatabase, unix.F_RDLCK, 0)
		readerLog := f.openInAgent(reader, database+"-wal", unix.O_RDWR|unix.O_CREAT)
		readValue := func() string {
			logResult := f.callAgent(reader, systemCall{Operation: "read", Descriptor: readerLog})
			databaseResult := f.callAgent(reader, systemCall{Operation: "read", Descriptor: readerDatabase})
			f.checkError(cmp.Or(logResult.Errno, databaseResult.Errno), unix.Errno(0))
			return cmp.Or(logResult.Data, databaseResult.Data)
		}
		f.checkEqual("the value before the commit", readValue(), "0")

		writerDatabase, writerLog := f.openInAgent(writer, database, unix.O_RDWR), f.openInAgent(writer, database+"-wal", unix.O_RDWR)
		f.lockInAgent(writer, writerDatabase, unix.F_RDLCK, 0)
		f.writeInAgent(writer, writerLog, "1")
		f.checkEqual("the value after the commit", readValue(), "1")

		runCheckpoint := func(expected syscall.Errno) {
			f.checkCall(writer, systemCall{Operation: "ftruncate", Descriptor: writerDatabase, Length: 1}, expected)
			f.checkCall(writer, systemCall{Operation: "pwrite", Descriptor: writerDatabase, Data: "1"}, expected)
			if expected == 0 {
				f.checkCall(writer, systemCall{Operation: "fsync", Descriptor: writerDatabase}, 0)
				f.checkCall(writer, systemCall{Operation: "ftruncate", Descriptor: writerLog}, 0)
			}
		}
		runCheckpoint(checkpointErr)
		f.checkEqual("the value after the checkpoint", readValue(), "1")
		f.closeInAgent(reader, readerDatabase, 0)
		runCheckpoint(0)
		f.checkStored(database, "1")
	}
}

// With a rollback journal, SQLite locks the database for each transaction.
func testLockOfOutdatedVersion(f fixture) {
	reader, writer := f.newAgent(), f.newAgent()
	openCurrent := func(key string) int {
		f.put(key, []byte(key))
		descriptor := f.openInAgent(reader, key, unix.O_RDONLY)
		f.lockInAgent(reader, descriptor, unix.F_RDLCK, 0)
		f.lockInAgent(reader, descriptor, unix.F_UNLCK, 0)
		return descriptor
	}
	descriptor := openCurrent("f")
	written := f.openInAgent(writer, "f", unix.O_RDWR)
	f.lockInAgent(reader, descriptor, unix.F_RDLCK, 0)
	f.lockInAgent(reader, descriptor, unix.F_UNLCK, 0)
	f.writeInAgent(writer, written, "x")
	f.lockInAgent(reader, descriptor, unix.F_RDLCK, unix.ESTALE)
	f.lockInAgent(writer, written, unix.F_WRLCK, 0) // The refused lock is not held.
	f.closeInAgent(writer, written, 0)
	f.checkCall(reader, systemCall{Operation: "description lock", Descriptor: descriptor, Flags: unix.F_RDLCK}, unix.ESTALE)
	f.checkCall(reader, systemCall{Operation: "flock", Descriptor: descriptor, Flags: unix.LOCK_SH}, 0)

	descriptor = openCurrent("replaced")
	f.put("replaced", []byte("another client's"))
	f.lockInAgent(reader, descriptor, unix.F_RDLCK, unix.ESTALE)

	// The copy onto equal bytes has another ETag.
	descriptor = openCurrent("moved")
	for _, script := range []string{"cp moved g; mv moved g", "rm g"} {
		f.runShell(script)
		f.lockInAgent(reader, descriptor, unix.F_RDLCK, 0)
	}
}
