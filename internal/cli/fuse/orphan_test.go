//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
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
			f.runShell(command)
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
	f.runShell("mv f g")
	f.closeInAgent(orphan, descriptor, unix.ESTALE)
	f.checkContent("g", "rerun")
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
