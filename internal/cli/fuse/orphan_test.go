//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// Two processes overwrite one file, and are killed in either order. Each leaves an idle child.
func testTwoKilledOverwriters(f fixture) {
	for _, isReversed := range []bool{false, true} {
		f.put("f", []byte("old"))
		jobs := []*agent{f.newAgent(), f.newAgent()}
		var orphans []*agent
		for _, job := range jobs {
			descriptor := f.openInAgent(job, "f", unix.O_WRONLY|unix.O_TRUNC)
			f.writeInAgent(job, descriptor, "half")
			orphans = append(orphans, f.forkAgent(job, descriptor))
		}
		if isReversed {
			slices.Reverse(jobs)
		}
		f.check(errors.Join(jobs[0].kill(), jobs[1].kill()))
		f.put("f", []byte("later"))
		f.runShell("mv f g")
		for _, orphan := range orphans {
			orphan.exit()
		}
		f.checkStored("g", "later")
	}
}

// A launcher opens the file for a job and closes its own descriptor. The job is killed and leaves an idle child.
func testKilledJobOfLauncher(f fixture) {
	for command, suffix := range map[string]string{"printf + >> f": "+", "sync f": "", "mv f g && mv g f": ""} {
		for _, variant := range []string{"close before write", "close after write", "equal bytes", "only the child writes"} {
			launcher, expected := f.newAgent(), "later"
			f.put("f", []byte("old"))
			descriptor := f.openInAgent(launcher, "f", unix.O_WRONLY|unix.O_TRUNC)
			job := f.forkAgent(launcher, descriptor)
			orphan, writer := f.forkAgent(job, descriptor), job
			switch variant {
			case "close before write":
				f.closeInAgent(launcher, descriptor, 0)
			case "equal bytes":
				expected = "old"
			case "only the child writes":
				writer = orphan
			}
			f.writeInAgent(writer, descriptor, "half")
			if variant != "close before write" {
				f.closeInAgent(launcher, descriptor, 0)
			}
			f.put("f", []byte(expected))
			f.check(job.kill())
			f.runShell(command)
			f.checkEqual(fmt.Sprintf("f after %q with %s", command, variant), f.readStored("f"), expected+suffix)
			f.checkStored("g", absent)
			f.check(orphan.kill())
			f.runShell("rm f")
		}
	}
}

// A rerun stores the bytes of the version that a killed job was overwriting, and the job's child writes.
func testEqualRerunOfKilledJob(f fixture) {
	commands := []string{"mv %s %[1]s.final", "sync %s", "printf + >> %s"}
	var checks []func()
	for index, command := range commands {
		key := fmt.Sprint("f", index)
		orphan, descriptor := f.openAndKillParent(key)
		checks = append(checks, func() {
			f.put(key, []byte("old;"))
			f.writeInAgent(orphan, descriptor, "orphan")
			f.runShell(fmt.Sprintf(command, key))
			f.closeInAgent(orphan, descriptor, unix.ESTALE)
		})
	}
	f.put("log", []byte("old;"))
	job := f.newAgent()
	descriptor := f.openInAgent(job, "log", unix.O_WRONLY|unix.O_TRUNC)
	f.closeInAgent(job, f.checkCall(job, systemCall{Operation: "dup", Descriptor: descriptor}, 0), 0) // as a shell does
	f.writeInAgent(job, descriptor, "half")

	time.Sleep(1100 * time.Millisecond) // Last-Modified is in seconds.
	for _, check := range checks {
		check()
	}
	f.putDirectly("log", "old;")
	f.check(job.kill())
	for key, expected := range map[string]string{"f0.final": "old;", "f1": "old;", "f2": "old;+", "log": "old;"} {
		f.checkStored(key, expected)
	}
}

func testRenameBesideWritingOrphan(f fixture) {
	for index, rerun := range []func(key string){
		func(key string) { f.runShell("printf rerun > " + key) }, func(key string) { f.put(key, []byte("rerun")) },
	} {
		key := fmt.Sprint("f", index)
		orphan, descriptor := f.openAndKillParent(key)
		rerun(key)
		f.writeInAgent(orphan, descriptor, "orphan")
		// The opening process may be a live job whose launcher was killed, and its child an mv command.
		for _, renamer := range []*agent{orphan, f.forkAgent(orphan)} {
			f.checkCall(renamer, systemCall{Operation: "rename", Name: key, NewName: "g"}, unix.ESTALE)
		}
		f.checkStored(key, "rerun")
		f.checkStored("g", absent)
		f.runShell("mv " + key + " g")
		f.closeInAgent(orphan, descriptor, unix.ESTALE)
		f.checkContent("g", "rerun")
		f.checkStored(key, absent)
		f.runShell("rm g")
	}
}

// The launcher has closed its descriptor, and an idle child of the job is killed.
func testRenameOfLiveJob(f fixture) {
	for _, flag := range []int{unix.O_APPEND, unix.O_TRUNC} {
		key, launcher := fmt.Sprint("f", flag), f.newAgent()
		f.put(key, []byte("old"))
		descriptor := f.openInAgent(launcher, key, unix.O_WRONLY|flag)
		job := f.forkAgent(launcher, descriptor)
		f.closeInAgent(launcher, descriptor, 0)
		f.writeInAgent(job, descriptor, "first")
		f.check(f.forkAgent(job, descriptor).kill())
		f.writeInAgent(job, descriptor, "last")
		f.put(key, []byte("later"))
		for _, renamer := range []*agent{job, f.forkAgent(job)} {
			f.checkCall(renamer, systemCall{Operation: "rename", Name: key, NewName: "g"}, unix.ESTALE)
		}
		f.checkStored(key, "later")
		// Any other process moves the stored version, and the job's close reports that its writes are not in it.
		f.check(os.Rename(f.getPath(key), f.getPath("g")))
		f.closeInAgent(job, descriptor, unix.ESTALE)
		f.checkStored("g", "later")
	}
}

// The appender has opened the file before a job that overwrites it, is killed and leaves an idle child.
func testEarlierAppenderOfKilledJob(f fixture) {
	for index, store := range []func(*os.File) error{(*os.File).Close, (*os.File).Sync} {
		key, job := fmt.Sprint("f", index), f.newAgent()
		f.put(key, []byte("old"))
		file := f.open(key, os.O_WRONLY|os.O_APPEND)
		descriptor := f.openInAgent(job, key, unix.O_WRONLY|unix.O_TRUNC)
		f.writeInAgent(job, descriptor, "half")
		f.forkAgent(job, descriptor)
		f.check(job.kill())
		f.put(key, []byte("later"))
		f.write(file, "+")
		f.checkError(store(file), unix.ESTALE)
		f.checkStored(key, "later")
		_ = file.Close()
	}
}

// The base of a killed job has been uploaded by this mount beside a reader, or has been renamed.
func testEqualRerunAfterOwnWrite(f fixture) {
	first, follower := f.newAgent(), f.newAgent()
	descriptor := f.openInAgent(first, "followed", unix.O_WRONLY|unix.O_CREAT)
	f.writeInAgent(first, descriptor, "old;")
	f.openInAgent(follower, "followed", unix.O_RDONLY)
	f.closeInAgent(first, descriptor, 0)
	job := f.newAgent()
	followed := f.openInAgent(job, "followed", unix.O_WRONLY|unix.O_TRUNC)
	f.writeInAgent(job, followed, "half")
	followedOrphan := f.forkAgent(job, followed)
	f.check(job.kill())
	renamedOrphan, renamed := f.openAndKillParent("f")
	f.runShell("mv f renamed")

	time.Sleep(1100 * time.Millisecond) // Last-Modified is in seconds.
	f.put("followed", []byte("old;"))
	f.put("renamed", []byte("old;"))
	f.writeInAgent(followedOrphan, followed, "orphan")
	f.writeInAgent(renamedOrphan, renamed, "orphan")
	for _, key := range []string{"followed", "renamed"} {
		f.runShell("mv " + key + " final")
		f.checkStored("final", "old;")
	}
}

// The killed job's file is visible, as after a shell's redirection.
func testLookupAfterEqualRerun(f fixture) {
	job := f.newAgent()
	f.put("f", []byte("old;"))
	descriptor := f.openInAgent(job, "f", unix.O_WRONLY|unix.O_TRUNC)
	f.closeInAgent(job, f.checkCall(job, systemCall{Operation: "dup", Descriptor: descriptor}, 0), 0)
	f.writeInAgent(f.forkAgent(job, descriptor), descriptor, "half")
	f.check(job.kill())
	time.Sleep(1100 * time.Millisecond) // Last-Modified is in seconds.
	f.put("f", []byte("old;"))
	f.checkMounted("f", "old;")
	f.runShell("printf + >> f")
	f.checkStored("f", "old;+")
}

func testKilledMappingWriter(f fixture) {
	job := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openInAgent(job, "f", unix.O_RDWR|unix.O_TRUNC)
	f.checkCall(job, systemCall{Operation: "ftruncate", Descriptor: descriptor, Length: 1}, 0)
	worker := f.forkAgent(job, descriptor)
	if f.callAgent(worker, systemCall{Operation: "mmap", Descriptor: descriptor, Length: 1}).Errno == unix.ENODEV {
		f.Skip("the kernel is older than Linux 6.6")
	}
	f.checkCall(worker, systemCall{Operation: "increment", Length: 1}, 0)
	f.check(worker.kill())
	f.put("f", []byte("later"))
	f.checkError(os.Rename(f.getPath("f"), f.getPath("g")), unix.ESTALE)
	f.checkStored("f", "later")
}

func testRenameBeforeCloseBesideOrphan(f fixture) {
	orphan, orphaned := f.openAndKillParent("f")
	rerun := f.newAgent()
	descriptor := f.openInAgent(rerun, "f", unix.O_WRONLY|unix.O_TRUNC)
	f.writeInAgent(rerun, descriptor, "rerun")
	f.checkCall(rerun, systemCall{Operation: "fsync", Descriptor: descriptor}, 0)
	f.writeInAgent(orphan, orphaned, "orphan")
	f.checkCall(rerun, systemCall{Operation: "rename", Name: "f", NewName: "g"}, 0)
	f.checkStored("g", "rerun")
}

func testSynchronousAppenderOfKilledJob(f fixture) {
	appender, job := f.newAgent(), f.newAgent()
	f.put("f", []byte("old"))
	appended := f.openInAgent(appender, "f", unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
	descriptor := f.openInAgent(job, "f", unix.O_WRONLY|unix.O_TRUNC)
	f.writeInAgent(job, descriptor, "half")
	f.forkAgent(job, descriptor)
	f.check(job.kill())
	f.put("f", []byte("later"))
	f.checkCall(appender, systemCall{Operation: "write", Descriptor: appended, Data: "+"}, unix.ESTALE)
	f.checkStored("f", "later")
}

// openOverUndiscoveredVersion opens key with O_TRUNC in a new agent, after a direct write that the cache has not found.
func (f fixture) openOverUndiscoveredVersion(key string, isCachedAsAbsent bool) (job *agent, descriptor int) {
	if isCachedAsAbsent {
		f.checkAbsent(key)
	} else {
		f.put(key, []byte("old"))
		f.checkContent(key, "old")
	}
	f.putDirectly(key, "direct")
	job = f.newAgent()
	return job, f.openInAgent(job, key, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
}

func testOverwriteOfUndiscoveredVersion(f fixture) {
	for _, isCachedAsAbsent := range []bool{false, true} {
		for index, command := range []string{"mv %[1]s g && mv g %[1]s", ": >> %s", "sync %s"} {
			key := fmt.Sprintf("f-%d-%t", index, isCachedAsAbsent)
			job, descriptor := f.openOverUndiscoveredVersion(key, isCachedAsAbsent)
			f.writeInAgent(job, descriptor, "new")
			f.check(f.forkAgent(job, descriptor).kill())
			f.runShell(fmt.Sprintf(command, key))
			f.closeInAgent(job, descriptor, 0)
			f.checkStored(key, "new")
		}
	}
}

func testUndiscoveredVersionAndKilledWriter(f fixture) {
	for _, isCachedAsAbsent := range []bool{false, true} {
		key := fmt.Sprint("f-", isCachedAsAbsent)
		job, descriptor := f.openOverUndiscoveredVersion(key, isCachedAsAbsent)
		f.writeInAgent(job, descriptor, "parent;")
		child := f.forkAgent(job, descriptor)
		f.writeInAgent(child, descriptor, "child;")
		f.check(child.kill())
		f.check(os.Rename(f.getPath(key), f.getPath("g")))
		f.closeInAgent(job, descriptor, 0)
		f.checkStored("g", "parent;child;")
	}
}

// The launcher closes its descriptor only after the job, which has not written, is killed.
func testLauncherClosesAfterKill(f fixture) {
	launcher := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openInAgent(launcher, "f", unix.O_WRONLY|unix.O_TRUNC)
	job := f.forkAgent(launcher, descriptor)
	f.writeInAgent(f.forkAgent(job, descriptor), descriptor, "half")
	f.check(job.kill())
	f.closeInAgent(launcher, descriptor, 0)
	f.put("f", []byte("later"))
	f.checkError(os.Rename(f.getPath("f"), f.getPath("g")), unix.ESTALE)
	f.checkStored("f", "later")
}

// A command that the orphan starts closes the descriptor that it has inherited.
func testCommandOfOrphan(f fixture) {
	parent := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openLocked(parent, "f", unix.O_WRONLY|unix.O_TRUNC)
	f.writeInAgent(parent, descriptor, "half")
	orphan := f.forkAgent(parent, descriptor)
	f.check(parent.kill())
	f.put("f", []byte("later"))
	f.closeInAgent(f.forkAgent(orphan, descriptor), descriptor, 0)
	orphan.exit()
	f.waitForRelease("f")
	f.checkStored("f", "later")
}

func testCommandBeforeFirstWrite(f fixture) {
	parent := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openLocked(parent, "f", unix.O_WRONLY|unix.O_TRUNC)
	f.forkAgent(parent).exit()
	f.writeInAgent(parent, descriptor, "half")
	f.check(parent.kill())
	f.waitForRelease("f")
	f.checkStored("f", "old")
}

// sendToOlderProcess opens "f", which holds "old", with O_TRUNC, and sends the descriptor to an agent that started earlier.
func (f fixture) sendToOlderProcess() (receiver *agent, receive, closeOriginal func()) {
	receiver = f.newAgent()
	time.Sleep(50 * time.Millisecond) // /proc has start times in units of 10 ms.
	sender := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openLocked(sender, "f", unix.O_WRONLY|unix.O_TRUNC)
	address := fmt.Sprint("@ringcache-test-receiver-", receiver.pid)
	socket := f.checkCall(receiver, systemCall{Operation: "bind", Data: address}, 0)
	f.checkCall(sender, systemCall{Operation: "send", Descriptor: descriptor, Data: address}, 0)
	receive = func() { f.checkCall(receiver, systemCall{Operation: "receive", Descriptor: socket}, 0) }
	return receiver, receive, func() { f.closeInAgent(sender, descriptor, 0) }
}

func testDescriptorInOlderProcess(f fixture) {
	for isKilled, expected := range map[bool]string{true: "old", false: ""} {
		receiver, receive, closeOriginal := f.sendToOlderProcess()
		receive()
		closeOriginal()
		f.checkStored("f", "old")
		if isKilled {
			f.check(receiver.kill())
		}
		receiver.exit()
		f.waitForRelease("f")
		f.checkStored("f", expected)
	}
}

func testDescriptorInSocketQueue(f fixture) {
	receiver, receive, closeOriginal := f.sendToOlderProcess()
	closeOriginal()
	receive()
	f.check(receiver.kill())
	f.waitForRelease("f")
	f.checkStored("f", "")
	f.checkRetained("f", "old")
}

// The descriptor of an older process belongs to another open, so the close is the last.
func testTruncationBesideOlderWriter(f fixture) {
	for _, logMount := range []fixture{f, f.startOwnMount()} {
		f.put("log", []byte("old"))
		logger := f.newAgent()
		logMount.openInAgent(logger, "log", unix.O_WRONLY|unix.O_APPEND)
		time.Sleep(50 * time.Millisecond) // /proc has start times in units of 10 ms.
		a := f.newAgent()
		descriptor := f.openLocked(a, "log", unix.O_WRONLY|unix.O_TRUNC)
		// A close that leaves the upload to the release would succeed.
		f.addFault(emulator.FaultError, 0, "PutObject")
		f.closeInAgent(a, descriptor, unix.EIO)
		f.clearFaults()
		logger.exit()
		f.waitForRelease("log")
	}
}
