//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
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
			switch {
			case writer == orphan && command == "mv f g && mv g f":
				f.checkError(os.Rename(f.getPath("f"), f.getPath("g")), unix.ESTALE)
			case writer == orphan && command == "sync f":
				reader := f.open("f", os.O_RDONLY)
				f.checkError(reader.Sync(), unix.ESTALE)
				f.check(reader.Close())
			default:
				f.runShell(command)
			}
			f.checkEqual(fmt.Sprintf("f after %q with %s", command, variant), f.readStored("f"), expected+suffix)
			f.check(orphan.kill())
			f.runShell("rm f")
		}
	}
}

func testRenameBesideWritingOrphan(f fixture) {
	orphan, descriptor := f.openAndKillParent("f")
	f.runShell("printf rerun > f")
	f.writeInAgent(orphan, descriptor, "orphan")
	err := os.Rename(f.getPath("f"), f.getPath("g"))
	f.checkError(err, unix.ESTALE)
	f.checkStored("f", "rerun")
	f.closeInAgent(orphan, descriptor, unix.ESTALE)
	f.runShell("mv f g")
	f.checkContent("g", "rerun")
	knownissue.Check(f.T, err == nil, "the unstored write of a killed job's child does not fail the rename of a rerun")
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
		f.checkError(os.Rename(f.getPath(key), f.getPath("g")), unix.ESTALE)
		f.checkStored(key, "later")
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

func testOverwriteOfUndiscoveredVersion(f fixture) {
	job := f.newAgent()
	f.put("f", []byte("old"))
	f.checkContent("f", "old")
	f.putDirectly("f", "direct")
	descriptor := f.openInAgent(job, "f", unix.O_WRONLY|unix.O_TRUNC)
	f.writeInAgent(job, descriptor, "new")
	f.check(f.forkAgent(job, descriptor).kill())
	err := os.Rename(f.getPath("f"), f.getPath("g"))
	knownissue.Check(f.T, err == nil, "an overwrite with a killed child replaces a direct write that preceded its open")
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

func testDescriptorInOlderProcess(f fixture) {
	receiver := f.newAgent()
	time.Sleep(50 * time.Millisecond) // /proc has start times in units of 10 ms.
	sender := f.newAgent()
	f.put("f", []byte("old"))
	descriptor := f.openLocked(sender, "f", unix.O_WRONLY|unix.O_TRUNC)
	address := fmt.Sprint("@ringcache-test-receiver-", receiver.pid)
	socket := f.checkCall(receiver, systemCall{Operation: "bind", Data: address}, 0)
	f.checkCall(sender, systemCall{Operation: "send", Descriptor: descriptor, Data: address}, 0)
	f.checkCall(receiver, systemCall{Operation: "receive", Descriptor: socket}, 0)
	f.closeInAgent(sender, descriptor, 0)
	f.check(receiver.kill())
	f.waitForRelease("f")
	knownissue.Check(f.T, f.readStored("f") == "old", "a close keeps the stored bytes while an older process has a duplicate")
}
