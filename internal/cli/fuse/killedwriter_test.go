//go:build fuse

package fuse_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

const createFlags = unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC

func TestKilledWriters(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("new-file", testKilledWriterOfNewFile)
	f.runInDirectory("unfinished-file", testKilledWriterOfUnfinishedFile)
	f.runInDirectory("new-file-after-rerun", testKilledWriterOfNewFileAfterRerun)
	f.runInDirectory("after-subprocess", testKillAfterSubprocess)
	f.runInDirectory("log-and-journal", testKilledWriterOfLogOrJournal)
	f.runInDirectory("redirection", testRedirectionToNewFile)
	f.runInDirectory("killed-child", testKilledChildOfCreator)
	f.runInDirectory("orphan", testOrphanOfKilledCreator)
	f.runInDirectory("unavailable-trash", testKillWithoutTrash)
	f.runInDirectory("shutdown", testShutdownKeepsDroppedFiles)
	f.runInDirectory("known-issue-equal-rerun", testEqualRerunDuringUploadOfKilledCommand)
	if os.Geteuid() == 0 {
		f = f.startSidecar()
		f.runInDirectory("known-issue-unseen-kill", testUnseenKill)
		f.runInDirectory("known-issue-unseen-duplicate", testUnseenDuplicateOfImmutableFile)
	}
}

// checkDropped requires that the trash has the unstored content of key, and that the store has no sibling for it.
func (f fixture) checkDropped(key, expected string) {
	f.Helper()
	entries := slices.DeleteFunc(clustertest.ListTrash(f, f.cluster, f.prefix), func(entry client.TrashEntry) bool {
		return !entry.Path.HasPrefix(f.getObjectPath("." + key + ".unstored-"))
	})
	if len(entries) != 1 {
		f.Fatalf("the trash has the copies %+v of the unstored content of %s, expected 1", entries, key)
	}
	clustertest.RequireRetained(f, f.cluster, entries[0].Path, []byte(expected))
	f.checkStored(string(entries[0].Path[len(f.prefix):]), absent)
}

// LevelDB opens its log with createFlags, and acknowledges a record once write has returned. So does tee.
func testKilledWriterOfNewFile(f fixture) {
	f.put("was-empty", nil)
	for key, test := range map[string]struct {
		flags   int
		written string
	}{
		"000003.log": {createFlags, "record"},
		"plain":      {unix.O_WRONLY | unix.O_CREAT, "record"},
		"exclusive":  {unix.O_RDWR | unix.O_CREAT | unix.O_EXCL, "record"},
		"streamed":   {createFlags, strings.Repeat("x", 9<<20)},
		"was-empty":  {createFlags, "record"},
	} {
		job := f.newAgent()
		f.writeInAgent(job, f.openInAgent(job, key, test.flags), test.written)
		f.check(job.kill())
		f.checkStored(key, test.written)
		f.checkMounted(key, test.written)
	}
	job := f.newAgent()
	f.openInAgent(job, "unwritten", createFlags)
	f.check(job.kill())
	f.checkNames("", "000003.log", "exclusive", "plain", "streamed", "was-empty")
}

func testKilledWriterOfNewFileAfterRerun(f fixture) {
	job := f.newAgent()
	f.writeInAgent(job, f.openInAgent(job, "f", createFlags), "half")
	f.putDirectly("f", "complete")
	f.check(job.kill())
	f.waitUntil("the mount has discarded the file", func() bool { return f.countLogLines("path="+string(f.getObjectPath("f"))+" size=") > 0 })
	f.checkStored("f", "complete")
	f.checkDropped("f", "half")
}

// The names that end in .done are commit markers.
func testKilledWriterOfUnfinishedFile(f fixture) {
	for key, test := range map[string]struct {
		flags             int
		previous, written string
	}{
		"new.done":       {createFlags, absent, "half"},
		"plain.done":     {unix.O_WRONLY | unix.O_CREAT, absent, "half"},
		"exclusive.done": {unix.O_RDWR | unix.O_CREAT | unix.O_EXCL, absent, "half"},
		"streamed.done":  {createFlags, absent, strings.Repeat("x", 9<<20)},
		"was-empty.done": {createFlags, "", "half"},
		"replaced":       {createFlags, "old", "half"},
	} {
		if test.previous != absent {
			f.put(key, []byte(test.previous))
		}
		job := f.newAgent()
		f.writeInAgent(job, f.openInAgent(job, key, test.flags), test.written)
		f.check(job.kill())
		f.checkStored(key, test.previous)
		f.checkMounted(key, test.previous)
		f.checkDropped(key, test.written)
	}
	f.checkNames("", "replaced", "was-empty.done")
}

// The subprocess closes its copy of the descriptor before the first write.
func testKillAfterSubprocess(f fixture) {
	for key, flags := range map[string]int{"truncated.done": createFlags, "exclusive.done": unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL} {
		job := f.newAgent()
		descriptor := f.openInAgent(job, key, flags)
		f.forkAgent(job).exit()
		f.checkStored(key, absent)
		f.checkMounted(key, "")
		f.writeInAgent(job, descriptor, "half")
		f.check(job.kill())
		f.checkStored(key, absent)
	}
}

// SQLite without fsync needs its new journal to undo the changes in place that the kill stores.
func testKilledWriterOfLogOrJournal(f fixture) {
	for key, flags := range map[string]int{"log": unix.O_WRONLY | unix.O_APPEND, "journal": unix.O_RDWR} {
		job := f.newAgent()
		f.writeInAgent(job, f.openInAgent(job, key, flags|unix.O_CREAT), "record")
		f.check(job.kill())
		f.checkStored(key, "record")
	}
}

func testRedirectionToNewFile(f fixture) {
	redirect := func(key string, flags int) (job *agent, duplicate int) {
		job = f.newAgent()
		descriptor := f.openInAgent(job, key, flags)
		duplicate = f.checkCall(job, systemCall{Operation: "dup", Descriptor: descriptor}, 0)
		f.closeInAgent(job, descriptor, 0)
		return job, duplicate
	}
	for key, output := range map[string]string{"exited": "output", "exited-silently": "", "killed": "output", "killed-silently": ""} {
		job, descriptor := redirect(key, createFlags)
		f.forkAgent(job).exit()
		f.checkStored(key, absent)
		f.checkMounted(key, "")
		f.writeInAgent(job, descriptor, output)
		if strings.HasPrefix(key, "killed") {
			f.check(job.kill())
		}
		job.exit()
		f.checkStored(key, output)
	}

	launcher, descriptor := redirect("launched", createFlags)
	command := f.forkAgent(launcher, descriptor)
	f.closeInAgent(launcher, descriptor, 0)
	f.checkStored("launched", absent)
	command.exit()
	f.checkStored("launched", "")

	job, descriptor := redirect("superseded", createFlags)
	f.put("superseded", []byte("later"))
	f.closeInAgent(job, descriptor, 0)
	f.checkStored("superseded", "later")

	// The descriptor of a reader is no duplicate of that of a read-only creation.
	creator := f.openInAgent(job, "read-only", unix.O_RDONLY|unix.O_CREAT)
	f.openInAgent(job, "read-only", unix.O_RDONLY)
	f.openInAgent(f.newAgent(), "read-only", createFlags)
	f.closeInAgent(job, creator, 0)
	f.checkStored("read-only", "")

	// A shell with noclobber takes a lock in this way.
	redirect("lock", createFlags|unix.O_EXCL)
	f.checkStored("lock", "")
}

func testKilledChildOfCreator(f fixture) {
	for _, written := range []string{"", "child"} {
		key, parent := "result-"+written, f.newAgent()
		descriptor := f.openInAgent(parent, key+".tmp", createFlags)
		child := f.forkAgent(parent, descriptor)
		f.writeInAgent(child, descriptor, written)
		f.check(child.kill())
		f.checkStored(key+".tmp", cmp.Or(written, absent))
		f.checkMounted(key+".tmp", written)
		f.checkCall(parent, systemCall{Operation: "rename", Name: key + ".tmp", NewName: key}, 0)
		f.closeInAgent(parent, descriptor, 0)
		f.checkStored(key, written)
	}
}

// The workers of a data loader outlive their parent for a moment.
func testOrphanOfKilledCreator(f fixture) {
	parent := f.newAgent()
	descriptor, log := f.openInAgent(parent, "f.done", createFlags), f.openInAgent(parent, "log", createFlags)
	f.writeInAgent(parent, descriptor, "half")
	f.writeInAgent(parent, log, "record")
	orphan := f.forkAgent(parent, descriptor, log)
	f.check(parent.kill())
	f.checkAbsent("f.done")
	f.checkStored("log", "record")
	orphan.exit()
	f.checkStored("f.done", absent)
	f.checkDropped("f.done", "half")
	f.checkStored("log", "record")
}

func testKillWithoutTrash(f fixture) {
	f = f.startOwnMount("--timeout=2s")
	f.runShell("mkdir immutable")
	f.setRule("immutable/", "--immutable")
	for _, key := range []string{"immutable/f", "outage.done"} {
		job := f.newAgent()
		f.writeInAgent(job, f.openInAgent(job, key, createFlags), "half")
		if key == "outage.done" {
			f.addFault(emulator.FaultError, 0, "PutObject")
		}
		f.check(job.kill())
		f.checkEqual("the saved file", f.readFile(f.waitForSavedFile(key)), "half")
		f.checkNames("immutable")
		f.checkStored(key, absent)
	}

	// The exit does not wait for a store that holds the request.
	f.clearFaults()
	job := f.newAgent()
	f.writeInAgent(job, f.openInAgent(job, "held.done", createFlags), "half")
	f.addFault(emulator.FaultHoldRequest, 0, "PutObject")
	f.check(unix.Kill(job.pid, unix.SIGKILL))
	f.checkEqual("the saved file", f.readFile(f.waitForSavedFile("held.done")), "half")
	job.exit()
}

func testEqualRerunDuringUploadOfKilledCommand(f fixture) {
	job := f.newAgent()
	f.put("f", []byte("complete"))
	descriptor := f.openInAgent(job, "f", createFlags)
	f.closeInAgent(job, f.checkCall(job, systemCall{Operation: "dup", Descriptor: descriptor}, 0), 0)
	f.writeInAgent(job, descriptor, "half")
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Prefix: f.getObjectPath("f"), Operations: []string{"PutObject"}, Count: 1, Delay: time.Minute,
	})
	f.check(errors.Join(err, unix.Kill(job.pid, unix.SIGKILL)))
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.putDirectly("f", "complete")
	f.clearFaults()
	job.exit()
	f.checkRetained("f", "complete")
	knownissue.Check(f.T, f.readStored("f") == "complete", "a killed command does not replace a rerun's output that equals the earlier version")
}

func testUnseenKill(f fixture) {
	job := f.newAgent()
	f.writeInAgent(job, f.openInAgent(job, "f.done", createFlags), "half")
	f.check(job.kill())
	knownissue.Check(f.T, f.readStored("f.done") == absent, "a killed writer in another PID namespace publishes no commit marker")
}

func testUnseenDuplicateOfImmutableFile(f fixture) {
	f.setRule("", "--immutable")
	job := f.newAgent()
	descriptor := f.openInAgent(job, "f", createFlags)
	f.writeInAgent(job, descriptor, "first;")
	f.closeInAgent(job, f.checkCall(job, systemCall{Operation: "dup", Descriptor: descriptor}, 0), 0)
	f.callAgent(job, systemCall{Operation: "write", Descriptor: descriptor, Data: "second"})
	job.exit()
	stored := f.readStored("f")
	knownissue.Check(f.T, stored == "first;second", fmt.Sprintf("the close of a duplicate does not finish an immutable file (it has %q)", stored))
}
