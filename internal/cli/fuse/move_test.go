//go:build fuse

package fuse_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func testMoveFileOut(f fixture) {
	for _, isDiscoveredEarly := range []bool{false, true} {
		f.put("f", []byte("old"))
		f.checkContent("f", "old")
		f.putDirectly("f", "new")
		output := filepath.Join(f.TempDir(), "f")
		if isDiscoveredEarly {
			f.runShell("cp f " + output)
			f.check(f.client.Sync(f.Context(), f.getObjectPath("f")))
			_ = exec.Command("rm", f.getPath("f")).Run()
		} else {
			_ = exec.Command("mv", f.getPath("f"), output).Run()
		}
		if f.readFile(output) != "new" {
			f.checkStored("f", "new")
			f.runShell("mv f " + output)
		}
		f.checkEqual("the moved file", f.readFile(output), "new")
		f.checkStored("f", absent)
	}
}

func testMoveDirectory(f fixture) {
	// prepare returns ten names, of which the cache lists one.
	prepare := func(directory string) (names []string) {
		f.put(directory+"/0", []byte("0"))
		f.checkNames(directory, "0")
		names = []string{"0", "1", "2", "3", "4", "5", "6", "7", "new/8", "new/9"}
		for _, name := range names[1:] {
			f.putDirectly(directory+"/"+name, name)
		}
		return names
	}
	names := prepare("renamed")
	f.check(os.Rename(f.getPath("renamed"), f.getPath("destination")))
	for _, name := range names {
		f.checkStored("destination/"+name, name)
		f.checkStored("renamed/"+name, absent)
	}

	for _, directory := range []string{"undiscovered", "discovered"} {
		names, output := prepare(directory), f.TempDir()
		f.runShell(fmt.Sprintf("cp -r %s/. %s", directory, output))
		if directory == "discovered" {
			f.check(f.client.SyncPrefix(f.Context(), f.prefix))
		}
		err := exec.Command("rm", "-r", f.getPath(directory)).Run()
		for _, name := range names {
			if f.readFile(filepath.Join(output, name)) != name {
				f.checkStored(directory+"/"+name, name)
			}
			if err == nil {
				f.checkStored(directory+"/"+name, absent)
			}
		}
		if err != nil {
			f.runShell(fmt.Sprintf("cp -r %[1]s/. %[2]s; rm -r %[1]s", directory, output))
		}
		f.checkAbsent(directory)
		for _, name := range names {
			f.checkEqual("the copy of "+name, f.readFile(filepath.Join(output, name)), name)
		}
	}
}

// copyWithoutDirectWrite runs script in a directory, whose listing lacks the direct write "missed" until script has ended.
func (f fixture) copyWithoutDirectWrite(directory, script string) (outputDirectory string) {
	outputDirectory = f.TempDir()
	f.put(directory+"/a", nil)
	f.put(directory+"/b", nil)
	f.checkNames(directory, "a", "b")
	f.putDirectly(directory+"/missed", "x")
	f.runShell(fmt.Sprintf("cd %s; out=%s; %s", directory, outputDirectory, script))
	f.check(f.client.SyncPrefix(f.Context(), f.prefix))
	return outputDirectory
}

func testMissedDirectWrite(f fixture) {
	f.put("reused/missed", []byte("earlier"))
	f.checkMounted("reused/missed", "earlier")
	f.check(f.client.Delete(f.Context(), f.getObjectPath("reused/missed")))
	for directory, script := range map[string]string{
		"listed-meanwhile": "ls; cp a $out; ls; cp b $out", "moved": "mv * $out", "reused": "cp * $out", "compared": "ls",
	} {
		output := f.copyWithoutDirectWrite(directory, script)
		for range 2 {
			if exec.Command("rm", "-r", f.getPath(directory)).Run() == nil {
				copies, _ := filepath.Glob(filepath.Join(output, "*"))
				f.Fatalf("rm -r %s succeeded, expected EBUSY; the script has copied %v", directory, copies)
			}
		}
		f.checkError(syscall.Unlink(f.getPath(directory+"/missed")), syscall.EBUSY)
		f.checkContent(directory+"/missed", "x")
		f.runShell("rm -r " + directory)
	}
}

func testCopyOfEmptyDirectory(f fixture) {
	f.runShell("mkdir inbox; ls inbox")
	f.putDirectly("inbox/missed", "x")
	f.runShell("cp -r inbox " + f.TempDir())
	f.check(f.client.SyncPrefix(f.Context(), f.prefix))
	f.checkNames("inbox", "missed")
	f.checkError(syscall.Unlink(f.getPath("inbox/missed")), syscall.EBUSY)
}

func testListingBesideNewFile(f fixture) {
	f.putDirectly("data/day-1/part", "x")
	f.check(f.client.SyncPrefix(f.Context(), f.prefix))
	a := f.newAgent()
	descriptor := f.openInAgent(a, "data/report", syscall.O_WRONLY|syscall.O_CREAT)
	f.checkNames("", "data/")
	f.closeInAgent(a, descriptor, 0)
	f.runShell("rm -r data")
	f.checkStored("data/day-1/part", absent)
}

// removeMissedWrite runs rm -r on the directory "d" of mounted, and restores the direct write from the trash.
func (f fixture) removeMissedWrite(mounted fixture, key, reason string) {
	f.Helper()
	f.check(exec.Command("rm", "-r", mounted.getPath("d")).Run())
	f.checkStored(key, absent)
	f.checkEqual("the reason of the copy", clustertest.RequireRetained(f, f.cluster, f.getObjectPath(key), []byte("x")).Reason, reason)
}

func testMoveAcrossRemount(f fixture) {
	f.checkEqual("the copy of the direct write", f.readFile(filepath.Join(f.copyWithoutDirectWrite("d", "cp * $out"), "missed")), absent)
	f.removeMissedWrite(f.startOwnMount(), "d/missed", "deleted")
}

func testMoveBesideReader(f fixture) {
	f.checkEqual("the copy of the direct write", f.readFile(filepath.Join(f.copyWithoutDirectWrite("d", "cp * $out"), "missed")), absent)
	f.checkMounted("d/missed", "x")
	f.removeMissedWrite(f, "d/missed", "deleted")
}

func testRemovalAfterReadOfAnotherVersion(f fixture) {
	f.put("d/f", []byte("old"))
	f.checkMounted("d/f", "old")
	f.put("d/f", []byte("x"))
	f.removeMissedWrite(f, "d/f", "missed")
}

func testRemovalWithoutCopy(f fixture) {
	f.put("d/read", []byte("x"))
	f.put("d/unread", []byte("x"))
	f.putDirectly("d/direct", "x")
	f.check(f.client.SyncPrefix(f.Context(), f.prefix))
	f.runShell("ls d; cat d/read")
	f.runShell("echo own > d/read; rm -r d")
	f.checkAbsent("d")

	// A copy cannot miss a write through the cache.
	f.put("d/read", []byte("x"))
	f.runShell("cat d/*")
	f.put("d/read", []byte("y"))
	f.put("d/later", []byte("x"))
	f.runShell("rm -r d")

	f.put("kept", []byte("x"))
	f.addFault(emulator.FaultError, 0, "DeleteObject")
	f.checkError(syscall.Unlink(f.getPath("kept")), syscall.EIO)
	f.checkContent("kept", "x")
}

// checkUnlinkKeepsRestoredWrite opens the file with idleFlags before a restore, and reads it after that.
// The store keeps no versions, so equal bytes within the same second stand for a restore with the old Last-Modified.
func checkUnlinkKeepsRestoredWrite(f fixture, idleFlags int) {
	var idle *os.File
	getStoredVersion := func() object.Fingerprint {
		info, err := f.direct.Head(f.Context(), f.getObjectPath("f"))
		f.check(err)
		return info.Fingerprint
	}
	f.waitUntil("the write and its restore fall into one second", func() bool {
		if idle != nil {
			f.check(idle.Close())
		}
		f.put("f", []byte("restored"))
		written := getStoredVersion()
		f.putDirectly("f", "removed")
		f.check(f.client.Sync(f.Context(), f.getObjectPath("f")))
		f.checkMounted("f", "removed")
		idle = f.open("f", idleFlags)
		f.putDirectly("f", "restored")
		return getStoredVersion() == written
	})
	time.Sleep(1100 * time.Millisecond) // The owner allows 1 s for the transit of the mount's query.
	copied := f.readFile(f.getPath("f"))
	f.check(idle.Close())
	f.check(f.client.Sync(f.Context(), f.getObjectPath("f")))
	if copied != "restored" {
		f.checkError(syscall.Unlink(f.getPath("f")), syscall.EBUSY)
		f.checkContent("f", "restored")
	}
	f.check(syscall.Unlink(f.getPath("f")))
}

func testRestoredWriteBesideIdleWriter(f fixture) {
	checkUnlinkKeepsRestoredWrite(f, os.O_RDWR)

	// A write through the cache that follows the read of a shared file causes no refusal.
	f.put("g", []byte("old"))
	f.open("g", os.O_RDWR)
	f.checkMounted("g", "old")
	f.put("g", []byte("new"))
	time.Sleep(1100 * time.Millisecond)
	f.check(syscall.Unlink(f.getPath("g")))
}

func testRestoredWriteAfterOutdatedRead(f fixture) {
	checkUnlinkKeepsRestoredWrite(f, os.O_RDONLY)

	// The open of an outdated version without a lookup is refused, and says nothing against the write.
	f.put("g", []byte("old"))
	link := fmt.Sprint("/proc/self/fd/", f.open("g", os.O_RDONLY).Fd())
	f.put("g", []byte("new"))
	time.Sleep(1100 * time.Millisecond)
	_, err := os.Open(link)
	f.checkError(err, syscall.ESTALE)
	f.check(syscall.Unlink(f.getPath("g")))
}
