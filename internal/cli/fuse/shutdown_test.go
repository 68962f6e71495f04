//go:build fuse

package fuse_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func testShutdownWaitsForWriter(f fixture) {
	f = f.startOwnMount()
	a := f.newAgent()
	descriptor := f.openInAgent(a, "f", unix.O_WRONLY|unix.O_CREAT)
	f.checkCall(a, systemCall{Operation: "fsync", Descriptor: descriptor}, 0)
	f.mount.Signal(syscall.SIGTERM)
	select {
	case <-f.mount.Exited():
		f.Fatal("the mount exited while a file was open for writing")
	case <-time.After(time.Second):
	}
	f.writeInAgent(a, descriptor, "late")
	f.closeInAgent(a, descriptor, 0)
	f.check(f.mount.Wait())
	f.checkStored("f", "late")
}

func testShutdownKeepsDroppedFiles(f fixture) {
	f = f.startOwnMount("--timeout=2s")
	a := f.newAgent()
	f.writeInAgent(a, f.openInAgent(a, "f", createFlags), "half")
	f.mount.Signal(syscall.SIGTERM)
	if f.mount.Wait() == nil || f.countDiscards() != 1 {
		f.Fatalf("the mount has logged %d discarded files, expected 1 and a failure", f.countDiscards())
	}
	f.checkStored("f", absent)
	f.checkDropped("f", "half")
}

// The upload of a mapping's changes begins after munmap has returned, and outlasts the unmount or --timeout.
func testShutdownAfterMunmap(f fixture) {
	for key, stop := range map[string]func(fixture){
		"unmounted": func(f fixture) { f.check(exec.Command("fusermount3", "-u", "-z", f.root).Run()) },
		"signalled": func(f fixture) { f.mount.Signal(syscall.SIGTERM) },
	} {
		f := f.startOwnMount("--timeout=500ms")
		a := f.changeAfterClose(key)
		id, err := f.control.AddFault(f.Context(), emulator.Fault{
			Kind: emulator.FaultHoldRequest, Delay: 1500 * time.Millisecond, Prefix: f.getObjectPath(key), Operations: []string{"GetObjectTagging"},
		})
		f.check(err)
		f.checkCall(a, systemCall{Operation: "munmap"}, 0)
		f.check(f.control.WaitForFault(f.Context(), id, 1))
		stop(f)
		f.check(f.mount.Wait())
		f.checkStored(key, "b")
	}
}

// After the signal, only a mapping or a working directory refers to the detached mount.
func testMappingDuringShutdown(f fixture) {
	detach := func(f fixture) {
		f.mount.Signal(syscall.SIGTERM)
		f.waitUntil("the mount is detached", func() bool { return !strings.Contains(f.readFile("/proc/self/mountinfo"), f.root) })
	}
	f = f.startOwnMount()
	a := f.changeAfterClose("unmapped")
	detach(f)
	f.checkCall(a, systemCall{Operation: "munmap"}, 0)
	f.check(f.mount.Wait())
	f.checkStored("unmapped", "b")

	f = f.startOwnMount()
	a = f.changeAfterClose("temporary")
	directory := int(f.open("", os.O_RDONLY).Fd())
	detach(f)
	f.check(unix.Renameat(directory, "temporary", directory, "renamed"))
	f.checkStored("renamed", "b")
	f.checkCall(a, systemCall{Operation: "munmap"}, 0)
	f.check(f.mount.Wait())
}

func testShutdownKeepsNewerMount(f fixture) {
	f = f.startOwnMount()
	f.put("input", nil)
	f.open("input", os.O_RDONLY) // This keeps the first process serving.
	f.check(exec.Command("fusermount3", "-u", "-z", f.root).Run())
	newer := clustertest.NewProcess(f.T, f.cluster, "newer-mount", "mount", "s3://"+string(f.prefix), f.root)
	f.check(newer.Start())
	defer func() { f.check(newer.Stop(f.Context())) }()
	clustertest.WaitForMount(f.T, newer, f.root)
	f.check(f.mount.Stop(f.Context()))
	f.check(os.WriteFile(f.getPath("output"), []byte("result"), 0o644))
	f.checkStored("output", "result")
}

func TestCloseWithPausedWorkers(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--timeout=1s")
	a := f.newAgent()
	descriptor := f.openInAgent(a, "checkpoint", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	f.checkCall(a, systemCall{Operation: "ftruncate", Descriptor: descriptor, Length: 20 << 20}, 0)
	resumeWorkers := func() {
		for _, worker := range f.cluster.Workers {
			worker.Resume()
		}
	}
	defer resumeWorkers()
	for _, worker := range f.cluster.Workers {
		worker.Pause()
	}
	// A close that is still waiting then succeeds.
	defer time.AfterFunc(25*time.Second, resumeWorkers).Stop()
	f.closeInAgent(a, descriptor, unix.EIO)
}
