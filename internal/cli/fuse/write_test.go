//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestWritePath(t *testing.T) {
	t.Parallel()
	startClusterWithSecondMount := func(t *testing.T) fixture {
		f := startCluster(t)
		f.secondRoot = f.startMount().root
		return f
	}
	runTests := func(f fixture) {
		f.runInDirectory("failed-child-upload", testFailedUploadOfChild)
		f.runInDirectory("lost-response", testLostResponse)
		f.runInDirectory("failed-overwrite", testFailedOverwrite)
		f.runInDirectory("crashed-writer", testCrashedWriter)
		f.runInDirectory("killed-overwriter", testKilledOverwriter)
		f.runInDirectory("job-killed-after-rerun", testJobKilledAfterRerun)
		f.runInDirectory("kill-after-early-close", testKillAfterEarlyClose)
		f.runInDirectory("kill-after-openers-last-close", testKillAfterOpenersLastClose)
		f.runInDirectory("kill-after-store-by-another-process", testKillAfterStoreByAnotherProcess)
		f.runInDirectory("copies-to-trash", testCopiesToTrash)
		f.runInDirectory("failed-truncation", testFailedTruncation)
		f.runInDirectory("truncation-in-doubt", testTruncationInDoubt)
		f.runInDirectory("signal-during-truncation", testSignalDuringTruncation)
		f.runInDirectory("descriptor-in-socket-queue", testDescriptorInSocketQueue)
		f.runInDirectory("truncation-to-zero", testTruncationToZero)
		f.runInDirectory("truncation-and-later-write", testTruncationKeepsLaterWrite)
		f.runInDirectory("truncation-beside-opening-process", testTruncationBesideOpeningProcess)
		f.runInDirectory("killed-creator", testKilledCreator)
		f.runInDirectory("killed-command", testKilledCommand)
		f.runInDirectory("close-after-killed-child", testCloseAfterKilledChild)
		f.runInDirectory("append-after-killed-child", testAppendAfterKilledChild)
		f.runInDirectory("rename-after-killed-child", testRenameAfterKilledChild)
		f.runInDirectory("rename-of-emptied-file", testRenameOfEmptiedFile)
		f.runInDirectory("append-beside-overwriter", testAppendBesideOverwriter)
		f.runInDirectory("equal-version", testEqualVersionOfAnotherClient)
		f.runInDirectory("late-upload", testOwnLateUpload)
		f.runInDirectory("rewrite-of-equal-bytes", testFailedRewriteOfEqualBytes)
		f.runInDirectory("pending-attempt", testPendingAttempt)
		f.runInDirectory("append-and-new-attributes", testAppendKeepsNewAttributes)
		f.runInDirectory("retry-by-another-open", testRetryByAnotherOpen)
		f.runInDirectory("failed-download", testFailedDownload)
		f.runInDirectory("rename-of-dirty-mapping", testRenameOfDirtyMapping)
		f.runInDirectory("reader-across-wal-checkpoint", testReaderAcrossWALCheckpoint)
		f.runInDirectory("lock-of-outdated-version", testLockOfOutdatedVersion)
		f.runInDirectory("writes-beside-mapping", testWritesBesideMapping)
		f.runInDirectory("truncate-through-descriptor", testTruncateThroughDescriptor)
		f.runInDirectory("readers-of-overwrite", testReadersOfOverwrite)
		f.runInDirectory("rename-conflicts", testRenameConflicts)
		f.runInDirectory("appenders", testConcurrentAppenders)
		f.runInDirectory("rotation", testLogRotation)
		f.runInDirectory("failed-write", testFailedWrite)
		f.runInDirectory("overwriters", testConcurrentAccess)
		f.runInDirectory("locks", testBlockingLocks)
		f.runInDirectory("denied", testAccessDenied)
		f.runInDirectory("removed-directory", testFileOverRemovedDirectory)
		f.runInDirectory("abandoned-open", testAbandonedOpen)
		f.runInDirectory("attributes", testAttributes)
		f.runInDirectory("move-file", testMoveFileOut)
		f.runInDirectory("move-directory", testMoveDirectory)
		f.runInDirectory("plain-removal", testRemovalWithoutCopy)
		f.runInDirectory("differential", testAgainstLocalFileSystem)
	}
	t.Run("same PID namespace", func(t *testing.T) {
		if clustertest.DelegateToOwnProcess(t) {
			return
		}
		f := startClusterWithSecondMount(t).startMount()
		runTests(f)
		f.runInDirectory("close-after-killed-parent", testCloseAfterKilledParent)
		f.runInDirectory("orphan-of-killed-overwriter", testOrphanOfKilledOverwriter)
	})
	t.Run("own PID namespace", func(t *testing.T) {
		if os.Geteuid() != 0 {
			t.Skip("a new PID namespace needs root")
		}
		if clustertest.DelegateToOwnProcess(t) {
			return
		}
		runTests(startClusterWithSecondMount(t).startSidecar())
	})
}

func TestKnownIssuesOfMount(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--timeout=3s")
	f.runInDirectory("refused-mapping-after-close", testRefusedMappingAfterClose)
	f.runInDirectory("rotation-across-sampling-limit", testRotationAcrossSamplingLimit)
	f.runInDirectory("deletion-before-first-stat", testDeletionBeforeFirstStat)
	f.runInDirectory("mkdir-after-unanswered-lookup", testMkdirAfterUnansweredLookup)
}

func TestNamespace(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t, "prefix=marker-on-later-page/tmp/1/,count=1001,size=1").startMount()
	f.runInDirectory("rename-above-removed-directory", testRenameAboveRemovedDirectory)
	f.runInDirectory("directory-removed-elsewhere", testDirectoryRemovedElsewhere)
	f.runInDirectory("open-directory-after-rename", testOpenDirectoryAfterRename)
	f.runInDirectory("listing-during-rename", testListingDuringRename)
	f.runInDirectory("reader-follows-rename", testReaderFollowsRename)
	f.runInDirectory("write-during-rename", testWriteDuringRename)
	f.runInDirectory("marker-last", testMarkerIsRenamedLast)
	f.runInDirectory("directory-times", testDirectoryTimes)
	f.runInDirectory("checkpoint-after-rejection", testCheckpointAfterRejection)
	f.runInDirectory("slow-trash", testRemovalOutlastsSlowTrash)
	f.runInDirectory("exclusive-mkdir", testExclusiveMkdir)
	f.runInDirectory("properties", testChangesKeepProperties)
	f.runInDirectory("unreadable-tags", testUnreadableTags)
	f.runInDirectory("outage-after-close", testOutageAfterClose)
	f.runInDirectory("lock-during-outage-after-close", testLockDuringOutageAfterClose)
	f.runInDirectory("conflict-after-outage-after-close", testConflictAfterOutageAfterClose)
	f.runInDirectory("undiscovered-version-and-killed-writer", testUndiscoveredVersionAndKilledWriter)
	f.runInDirectory("queued-overwrites", testQueuedOverwrites)
	f.runInDirectory("missed-direct-write", testMissedDirectWrite)
	f.runInDirectory("move-across-remount", testMoveAcrossRemount)
	f.runInDirectory("move-beside-reader", testMoveBesideReader)
	f.runInDirectory("removal-after-read-of-another-version", testRemovalAfterReadOfAnotherVersion)
	f.runInDirectory("restored-write-after-outdated-read", testRestoredWriteAfterOutdatedRead)
	f.runInDirectory("restored-write-beside-idle-writer", testRestoredWriteBesideIdleWriter)
	f.runInDirectory("copy-of-empty-directory", testCopyOfEmptyDirectory)
	f.runInDirectory("listing-beside-new-file", testListingBesideNewFile)
	f.runInDirectory("marker-rewritten", testMarkerRewrittenDuringRename)
	f.runInDirectory("equal-marker", testEqualMarkerDuringRename)
	t.Run("marker-on-later-page", func(t *testing.T) {
		f := f
		f.T, f.root, f.prefix = t, f.getPath("marker-on-later-page"), f.getObjectPath("marker-on-later-page/")
		t.Cleanup(f.clearFaults)
		testMarkerOnLaterPage(f)
	})
	f.runInDirectory("open-marker", testRenameWithOpenMarker)
	f.runInDirectory("append-after-lost-reply", testAppendAfterLostReply)
	f.runInDirectory("equal-append-before-lost-reply", testEqualAppendBeforeLostReply)
	f.runInDirectory("equal-append", testEqualDirectAppend)
	f.runInDirectory("append-with-full-metadata", testAppendWithFullMetadata)
	f.runInDirectory("first-lookup", testFirstLookupUnderAbsentDirectory)
	f.runInDirectory("misses-during-outage", testMissesDuringOutage)
	f.runInDirectory("first-lookup-with-slow-store", testFirstLookupWithSlowStore)
	f.runInDirectory("rotation-across-mounts", testRotationAcrossMounts)
	f.runInDirectory("misordered-rotation", testMisorderedRotationKeepsCopy)
	f.runInDirectory("rotation-after-remount", testRotationAfterRemount)
	f.runInDirectory("stat-with-failed-listing", testStatWithFailedListing)
	f.runInDirectory("stat-above-denied-subdirectory", testStatAboveDeniedSubdirectory)
	f.runInDirectory("directory-changed-elsewhere", testTimeOfDirectoryChangedElsewhere)
	f.runInDirectory("rename-without-write-back", testRenameWithoutWriteBack)
	f.runInDirectory("kill-during-write-back", testKillDuringWriteBack)
	f.runInDirectory("mkdir-with-slow-store", testMkdirOfRemovedDirectoryWithSlowStore)
	f.runInDirectory("mkdir-during-outage", testMkdirOfRemovedDirectoryDuringOutage)
	f.runInDirectory("writing-orphan", testAppendBesideWritingOrphan)
	f.runInDirectory("write-before-orphan", testWriteBeforeOrphanWrites)
	f.runInDirectory("killed-orphan", testKilledWritingOrphan)
	f.runInDirectory("two-killed-overwriters", testTwoKilledOverwriters)
	f.runInDirectory("killed-job-of-launcher", testKilledJobOfLauncher)
	f.runInDirectory("rename-beside-writing-orphan", testRenameBesideWritingOrphan)
	f.runInDirectory("rename-of-live-job", testRenameOfLiveJob)
	f.runInDirectory("earlier-appender", testEarlierAppenderOfKilledJob)
	f.runInDirectory("undiscovered-overwrite", testOverwriteOfUndiscoveredVersion)
	f.runInDirectory("synchronous-appender", testSynchronousAppenderOfKilledJob)
	f.runInDirectory("equal-rerun", testEqualRerunOfKilledJob)
	f.runInDirectory("equal-rerun-after-own-write", testEqualRerunAfterOwnWrite)
	f.runInDirectory("equal-rerun-and-lookup", testLookupAfterEqualRerun)
	f.runInDirectory("killed-mapping-writer", testKilledMappingWriter)
	f.runInDirectory("rename-before-close", testRenameBeforeCloseBesideOrphan)
	f.runInDirectory("launcher-closes-after-kill", testLauncherClosesAfterKill)
	f.runInDirectory("descriptor-in-older-process", testDescriptorInOlderProcess)
	f.runInDirectory("truncation-beside-older-writer", testTruncationBesideOlderWriter)
	f.runInDirectory("command-of-orphan", testCommandOfOrphan)
	f.runInDirectory("command-before-first-write", testCommandBeforeFirstWrite)
	f.runInDirectory("kill-beside-mapping", testKillBesideMapping)
	f.runInDirectory("shutdown-with-writer", testShutdownWaitsForWriter)
	f.runInDirectory("shutdown-after-munmap", testShutdownAfterMunmap)
	f.runInDirectory("mapping-during-shutdown", testMappingDuringShutdown)
	f.runInDirectory("shutdown-under-newer-mount", testShutdownKeepsNewerMount)
}

func testFailedUploadOfChild(f fixture) {
	for key, faultCount := range map[string]int64{"transient": 1, "until the exit": 0} {
		f.put(key, []byte("old"))
		output, child := f.open(key, os.O_WRONLY|os.O_TRUNC), exec.Command("echo", "new")
		child.Stdout = output
		f.addFault(emulator.FaultError, faultCount, "PutObject")
		_ = child.Run()
		f.clearFaults()
		f.check(output.Close())
		f.checkStored(key, "new\n")
	}
	output, child := f.open("permanent", os.O_WRONLY|os.O_CREATE), exec.Command("echo", "new")
	child.Stdout = output
	f.addFault(emulator.FaultError, 0, "PutObject")
	_ = child.Run()
	f.checkError(output.Close(), syscall.EIO)
}

// Each rejection proves that the store has not acted. The SDK reports one in the body of a 200 response with the status 500.
func testCheckpointAfterRejection(f fixture) {
	for code, status := range map[string]int{"ExpiredToken": 400, "SlowDown": 500} {
		for operation, size := range map[string]int{
			"ListObjectsV2": 1, "PutObject": 1, "UploadPart": 9 << 20, "CompleteMultipartUpload": 9 << 20, "CopyObject": 1, "DeleteObject": 1,
		} {
			key, content := code+"-"+operation, strings.Repeat("x", size)
			f.put(key, []byte("old"))
			id, err := f.control.AddFault(f.Context(), emulator.Fault{
				Kind: emulator.FaultError, Status: status, Code: code, Prefix: f.getObjectPath(key), Operations: []string{operation}, Count: 1,
			})
			f.check(err)
			f.check(os.WriteFile(f.getPath(key+".tmp"), []byte(content), 0o644))
			f.check(os.Rename(f.getPath(key+".tmp"), f.getPath(key)))
			f.check(f.control.WaitForFault(f.Context(), id, 1))
			f.checkStored(key, content)
			f.checkStored(key+".tmp", absent)
		}
	}
}

func testLostResponse(f fixture) {
	f.addFault(emulator.FaultLoseResponse, 1, "PutObject")
	f.check(os.WriteFile(f.getPath("log"), []byte("a"), 0o644))
	f.checkContent("log", "a")
	log := f.open("log", os.O_WRONLY|os.O_APPEND)
	f.write(log, "b")
	f.addFault(emulator.FaultLoseResponse, 1, "PutObject")
	f.checkError(log.Sync(), syscall.EIO)
	f.write(log, "c")
	f.check(log.Close())
	f.checkContent("log", "abc")
}

func testFailedOverwrite(f fixture) {
	f.put("f", []byte("old"))
	f.addFault(emulator.FaultError, 0, "CompleteMultipartUpload")
	f.runShell("if (exec head -c 9000000 /dev/zero > f); then exit 1; fi")
	f.checkProtected("f", "old", "")
	stored := f.readStored("f")
	f.checkContent("f", stored)
	f.clearFaults()
	f.waitUntil("the mount has released the file", func() bool { return f.countDiscards() == 1 })
	f.checkContent("f", stored)
}

func testTruncationToZero(f fixture) {
	for _, script := range []string{": > f", "truncate -s 0 f", "cp /dev/null f"} {
		f.put("f", []byte(script))
		f.runShell(script)
		f.checkContent("f", "")
		f.checkRetained("f", script)
	}
	a := f.newAgent()
	for _, flags := range []int{unix.O_TRUNC, 0} {
		key := fmt.Sprint("g", flags)
		f.put(key, []byte("old"))
		descriptor := f.openInAgent(a, key, unix.O_WRONLY|flags)
		f.checkCall(a, systemCall{Operation: "ftruncate", Descriptor: descriptor}, 0)
		f.closeInAgent(a, f.checkCall(a, systemCall{Operation: "dup", Descriptor: descriptor}, 0), 0)
		f.forkAgent(a).exit()
		f.checkProtected(key, "old", "")
		f.checkCall(a, systemCall{Operation: "fsync", Descriptor: descriptor}, 0)
		f.checkStored(key, "")
		f.closeInAgent(a, descriptor, 0)
	}
}

func testReadersOfOverwrite(f fixture) {
	f.put("f", []byte("old"))
	file := f.open("f", os.O_WRONLY|os.O_TRUNC)
	f.write(file, "half")
	f.checkContent("f", "old")
	content, err := io.ReadAll(f.open("f", os.O_RDWR))
	f.check(err)
	f.checkEqual("the content for a second writer", string(content), "half")
	f.check(file.Close())
	f.checkContent("f", "half")
	f.put("f", []byte("another client's"))
	f.checkContent("f", "another client's")
}

func testRenameConflicts(f fixture) {
	f.put("log", []byte("first"))
	log := f.open("log", os.O_WRONLY|os.O_APPEND)
	f.write(log, "+")
	f.put("log", []byte("acknowledged"))
	f.checkError(os.Rename(f.getPath("log"), f.getPath("log.1")), syscall.ESTALE)
	f.checkError(log.Close(), syscall.ESTALE)
	f.checkContent("log", "acknowledged")
	f.checkAbsent("log.1")

	f.putDirectly("log", "direct")
	f.check(os.Rename(f.getPath("log"), f.getPath("log.1")))
	f.checkStored("log", absent)
	f.checkContent("log.1", "direct")

	f.putDirectly("log.1", "direct again\n")
	f.runShell("echo appended >> log.1")
	f.checkStored("log.1", "direct again\nappended\n")
}

func testConcurrentAppenders(f fixture) {
	f.runShell(`for shell in 0 1 2 3; do (for line in $(seq 10 34); do echo $shell$line >> log; done) & done; wait`)
	lines := strings.Fields(f.readStored("log"))
	slices.Sort(lines)
	if len(lines) != 100 || len(slices.Compact(lines)) != 100 {
		f.Fatalf("the log has the lines %q, expected 100 distinct ones", lines)
	}
}

func testLogRotation(f fixture) {
	f.runShell(`for shell in 0 1 2 3; do (for line in $(seq 100 199); do echo $shell$line >> log; done) & done
		for index in $(seq 20); do mv log log.$index || true; done; wait; cat log* > all`)
	lines := strings.Fields(f.readStored("all"))
	slices.Sort(lines)
	if len(lines) != 400 || len(slices.Compact(lines)) != 400 {
		f.Fatalf("the logs have %d lines, expected 400 distinct ones", len(lines))
	}
}

func testFailedWrite(f fixture) {
	f.put("f", []byte("old"))
	// A size limit on the mount's files stands in for a full spool directory.
	f = f.startOwnMount()
	f.check(unix.Prlimit(f.mount.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1 << 20, Max: 1 << 20}, nil))
	file := f.open("f", os.O_WRONLY|os.O_TRUNC)
	_, err := file.Write(make([]byte, 2<<20))
	f.checkError(err, syscall.EFBIG)
	f.checkError(file.Close(), syscall.EFBIG)
	f.checkContent("f", "old")
}

func testBlockingLocks(f fixture) {
	f.put("counter", []byte("0"))
	increment := func() error {
		file, err := os.OpenFile(f.getPath("counter"), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		lockErr := syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
		text, readErr := io.ReadAll(file)
		count, parseErr := strconv.Atoi(string(text))
		_, err = file.WriteAt([]byte(strconv.Itoa(count+1)), 0)
		return errors.Join(lockErr, readErr, parseErr, err, file.Close())
	}
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 25 {
				if err := increment(); err != nil {
					f.Error(err)
				}
			}
		})
	}
	group.Wait()
	f.checkStored("counter", "100")

	// A lock covers later versions, and a signal ends the wait for it.
	f.check(syscall.Flock(int(f.open("counter", os.O_RDONLY).Fd()), syscall.LOCK_EX))
	f.put("counter", []byte("0"))
	f.runShell("if flock --timeout 0.1 counter true; then exit 1; fi")
}

func testAccessDenied(f fixture) {
	f.putDirectly("secret", "x")
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: 403, Prefix: f.getObjectPath("secret"), Operations: []string{"HeadObject", "GetObject"},
	})
	f.check(errors.Join(err, f.client.SyncPrefix(f.Context(), f.prefix)))
	_, err = os.ReadFile(f.getPath("secret"))
	f.checkError(err, syscall.EACCES)
}

func testFileOverRemovedDirectory(f fixture) {
	f.put("name/file", []byte("x"))
	f.checkNames("", "name/")
	f.checkContent("name/file", "x")
	f.check(f.client.Delete(f.Context(), f.getObjectPath("name/file")))
	f.check(os.WriteFile(f.getPath("name"), []byte("a file"), 0o644))
	f.checkContent("name", "a file")
}

func testAbandonedOpen(f fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f.put("f", []byte("x"))
	// The kernel cannot look this name up again, so the open ends after its first attempt.
	file, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", f.open("f", os.O_RDONLY).Fd()), os.O_WRONLY, 0)
	if err == nil {
		f.check(file.Close())
	}
	for _, content := range []string{"second", "and third"} {
		f.put("f", []byte(content))
		version, err := f.client.Stat(f.Context(), f.getObjectPath("f"))
		info, statErr := os.Stat(f.getPath("f"))
		f.check(errors.Join(err, statErr))
		f.checkEqual("the time and size", fmt.Sprint(info.ModTime(), info.Size()), fmt.Sprint(time.Unix(version.LastModified, 0), version.Size))
		f.checkContent("f", content)
		f.check(f.client.Delete(f.Context(), f.getObjectPath("f")))
		f.checkAbsent("f")
	}
}

func testAttributes(f fixture) {
	attributes, err := client.NewAttributes(map[string]string{"content-type": "text/csv", "content-encoding": "gzip", "x-amz-meta-run": "7"})
	f.check(err)
	_, err = f.client.Put(f.Context(), f.getObjectPath("f.json"), []byte("old"), client.PutOptions{Attributes: attributes})
	f.check(err)
	const appendID = "x-amz-meta-ringcache-append-id: "
	checkAttributes := func(script string, expected client.Attributes) {
		f.runShell(script)
		info, err := f.client.Head(f.Context(), f.getObjectPath("f.json"))
		f.check(err)
		actual := regexp.MustCompile(appendID+"[A-Z2-7]{26}").ReplaceAllString(string(info.Attributes), appendID+"ID")
		f.checkEqual("the attributes after "+script, actual, string(expected))
	}
	attributes = client.Attributes(strings.Replace(string(attributes), "x-amz-meta-run", appendID+"ID\r\nx-amz-meta-run", 1))
	checkAttributes("echo a >> f.json; echo b >> f.json", attributes)
	checkAttributes("truncate -s 1 f.json", attributes)
	checkAttributes("echo {} > f.json", "content-type: application/json\r\n")
	checkAttributes("rm f.json; echo {} >> f.json", "content-type: application/json\r\n"+appendID+"ID\r\n")
}
