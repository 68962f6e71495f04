//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// No reply may rest on an earlier request's answer, or on the kind of the caller's descriptor.
func TestRepliesFollowTheCurrentState(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("append-beside-creator", testAppendBesideCreator)
	f.runInDirectory("lock-of-shared-file", testLockOfSharedFile)
	f.runInDirectory("lock-of-mapped-database", testLockOfMappedDatabase)
	f.runInDirectory("reader-of-wal-index", testLockAfterRewriteOfWALIndex)
	f.runInDirectory("lock-in-outage", testLockOfWALIndexInOutage)
	f.runInDirectory("sidecar-reader", testSidecarReaderKeepsOneVersion)
	f.runInDirectory("file-over-listed-directory", testFileOverListedDirectory)
	f.runInDirectory("listing-after-lookup", testFirstListingAfterLookup)
	f.runInDirectory("lookup-of-own-directory", testLookupOfOwnDirectory)
	f.runInDirectory("failed-listing", testFailedListingIsNoEnd)
	f.runInDirectory("bound-file", testOpenOfBoundFile)
	f.runInDirectory("reopen-after-rename", testReopenAfterRename)
	f.runInDirectory("open-beside-overwrites", testOpenBesideOverwrites)
}

func testAppendBesideCreator(f fixture) {
	creator := f.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	f.write(creator, "first\n")
	f.check(creator.Sync())
	attributes := transfer.InferAttributes("bucket/page.html")
	_, err := f.client.Put(f.Context(), f.getObjectPath("log"), []byte("first\n"), client.PutOptions{Attributes: attributes})
	f.check(err)
	f.runShell("echo second >> log")
	f.checkStored("log", "first\nsecond\n")
	info, err := f.direct.Head(f.Context(), f.getObjectPath("log"))
	f.check(err)
	if !strings.Contains(string(info.Attributes), "text/html") {
		f.Fatalf("the attributes are %q after the append, expected to include %q", info.Attributes, attributes)
	}
}

// Both kinds of SQLite connection read the shared file, and lock it for each transaction.
func testLockOfSharedFile(f fixture) {
	for _, flags := range []int{unix.O_RDONLY, unix.O_RDWR} {
		reader, writer, key := f.newAgent(), f.newAgent(), fmt.Sprint("database-", flags)
		f.put(key, []byte("0"))
		written := f.openInAgent(writer, key, unix.O_RDWR)
		descriptor := f.openInAgent(reader, key, flags)
		f.writeInAgent(writer, written, "1")
		f.lockInAgent(reader, descriptor, unix.F_RDLCK, 0)
		f.closeInAgent(writer, written, 0)
		f.lockInAgent(reader, descriptor, unix.F_RDLCK, 0)
		f.put(key, []byte("2"))
		f.lockInAgent(reader, descriptor, unix.F_UNLCK, 0)
		f.lockInAgent(reader, descriptor, unix.F_RDLCK, unix.ESTALE)
	}
}

// mapFirstByte maps file until the end of the test, and reads its first page.
func (f fixture) mapFirstByte(file *os.File, protection int, expected string) []byte {
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, protection, unix.MAP_SHARED)
	f.check(err)
	f.Cleanup(func() { f.check(unix.Munmap(mapping)) })
	f.checkEqual("the mapped byte", string(mapping), expected)
	return mapping
}

// openWALIndexes creates and maps two files as SQLite does. The second is stored, as by the close of another connection.
func (f fixture) openWALIndexes() (indexes []*os.File) {
	for _, key := range []string{"unstored-shm", "stored-shm"} {
		index := f.open(key, os.O_RDWR|os.O_CREATE)
		f.write(index, "index")
		f.mapFirstByte(index, unix.PROT_READ|unix.PROT_WRITE, "i")[0] = 'I'
		indexes = append(indexes, index)
	}
	f.check(indexes[1].Sync())
	f.checkStored("stored-shm", "Index")
	return indexes
}

// SQLite maps a database with PRAGMA mmap_size, but changes it only by write.
func testLockOfMappedDatabase(f fixture) {
	database := f.open("database", os.O_RDWR|os.O_CREATE)
	f.write(database, "1")
	f.mapFirstByte(database, unix.PROT_READ, "1")
	f.check(database.Sync())
	f.put("database", []byte("2"))
	f.checkError(unix.FcntlFlock(database.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}), syscall.ESTALE)
}

// A SQLite connection rewrites the index of a database in WAL mode if it sees no other lock, even with mode=ro.
func testLockAfterRewriteOfWALIndex(f fixture) {
	second := f.startOwnMount()
	for _, index := range f.openWALIndexes() {
		reader := second.open(filepath.Base(index.Name()), os.O_RDWR|os.O_CREATE)
		f.write(reader, "rebuilt index")
		f.check(reader.Close())
		f.check(unix.FcntlFlock(index.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	}
}

// SQLite repeats a failed lock of its index 100 times for one statement.
func testLockOfWALIndexInOutage(f fixture) {
	f = f.startOwnMount("--timeout=2s")
	f.setRule("", "--staleness=1s")
	indexes := f.openWALIndexes()
	f.startStoreOutage()
	defer f.clearFaults()
	time.Sleep(1500 * time.Millisecond) // The cached states of the files expire.
	for _, index := range indexes {
		f.check(unix.FcntlFlock(index.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))
	}
}

// A reader joins the shared file only shortly after a writer's open, so several rounds run.
func testSidecarReaderKeepsOneVersion(f fixture) {
	if os.Geteuid() != 0 {
		f.Skip("a new PID namespace needs root")
	}
	f = f.startSidecar()
	for round := range 5 {
		key := fmt.Sprint("file-", round)
		f.put(key, []byte("1111"))
		writer := f.open(key, os.O_RDWR)
		f.check(unix.Flock(int(writer.Fd()), unix.LOCK_EX))
		f.write(writer, "2222")
		f.check(writer.Close())
		f.check(unix.Flock(int(f.open(key, os.O_RDONLY).Fd()), unix.LOCK_SH)) // This waits for the writer's RELEASE.
		reader, content := f.open(key, os.O_RDONLY), make([]byte, 4)
		_, err := reader.Read(content[:2])
		f.check(err)
		f.write(f.open(key, os.O_RDWR), "3333")
		if _, err := reader.Read(content[2:]); !errors.Is(err, syscall.ESTALE) {
			f.checkEqual("what one descriptor has read", string(content), "2222")
		}
	}
}

func testFileOverListedDirectory(f fixture) {
	f.put("result/part", []byte("old"))
	f.checkNames("", "result/")
	f.put("result", []byte("new"))
	f.checkMounted("result", "new")
}

func testFirstListingAfterLookup(f fixture) {
	f.putDirectly("read/batch/a", "x")
	f.putDirectly("stat/batch/a", "x")
	f.checkMounted("read/batch/a", "x")
	f.getModificationTime("stat/batch")
	for _, directory := range []string{"read/batch", "stat/batch"} {
		f.putDirectly(directory+"/b", "x")
		f.checkNames(directory, "a", "b")
	}
}

// An internal listing of a new directory always reaches the store, so a lookup uses a key that the mount has written.
func testLookupOfOwnDirectory(f fixture) {
	f.runShell("mkdir -p run/step")
	getCount := f.countRequests("run/", "ListObjectsV2")
	for range 10 {
		f.check(unix.Access(f.getPath("run/step"), unix.F_OK))
	}
	if count := getCount(); count > 0 {
		f.Fatalf("ten lookups sent %d LIST requests, expected none", count)
	}
}

func testFailedListingIsNoEnd(f fixture) {
	f.put("f", nil)
	directory := f.open("", os.O_RDONLY)
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: 404, Code: "NoSuchBucket", Prefix: f.prefix, Operations: []string{"ListObjectsV2"},
	})
	f.check(err)
	f.check(f.client.SyncPrefix(f.Context(), f.prefix))
	buffer := make([]byte, 4096)
	for length := 1; length > 0 && err == nil; {
		length, err = unix.Getdents(int(directory.Fd()), buffer)
	}
	f.checkError(err, syscall.EIO)
}

// bindFile returns the path of a bind mount of key, such as the kubelet makes for a subPath.
func (f fixture) bindFile(key string) string {
	if os.Geteuid() != 0 {
		f.Skip("a bind mount needs root")
	}
	target := filepath.Join(f.TempDir(), key)
	f.check(os.WriteFile(target, nil, 0o600))
	f.check(unix.Mount(f.getPath(key), target, "", unix.MS_BIND, ""))
	f.Cleanup(func() { f.check(unix.Unmount(target, unix.MNT_DETACH)) })
	return target
}

func testOpenOfBoundFile(f fixture) {
	f.put("f", []byte("old"))
	target := f.bindFile("f")
	f.checkEqual("the bound file", f.readFile(target), "old")
	f.put("f", []byte("new"))
	_, err := os.ReadFile(target)
	f.checkError(err, syscall.ESTALE)
	f.check(f.client.Delete(f.Context(), f.getObjectPath("f")))
	_, err = os.ReadFile(target)
	f.checkError(err, syscall.ESTALE)
}

// No page is cached, and the first descriptor is closed before the second is read.
func testReopenAfterRename(f fixture) {
	for key, command := range map[string]string{
		"renamed":        "mv renamed renamed.old",
		"rotated":        "mv rotated rotated.old; echo new > rotated",
		"removed":        "rm removed",
		"temporary":      "mv temporary temporary.old; rm temporary.old",
		"directory/file": "mv directory directory.old",
	} {
		content := strings.Repeat(key, 1<<17)
		f.put(key, []byte(content))
		first := f.open(key, os.O_RDONLY)
		f.runShell(command)
		second, err := os.Open(fmt.Sprint("/proc/self/fd/", first.Fd()))
		f.check(err)
		f.check(first.Close())
		actual, err := io.ReadAll(second)
		f.check(errors.Join(err, second.Close()))
		if string(actual) != content {
			f.Fatalf("after %q, /proc/self/fd gave %d bytes that differ from the %d opened ones", command, len(actual), len(content))
		}
	}

	f.put("replaced", []byte("old"))
	reader := f.open("replaced", os.O_RDONLY)
	f.runShell("echo new > next; mv next replaced")
	_, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", reader.Fd()))
	f.checkError(err, syscall.ESTALE)
}

// The kernel repeats an open only once.
func testOpenBesideOverwrites(f fixture) {
	f.put("f", nil)
	done := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < 1000 && err == nil; index++ {
			_, err = f.client.Put(f.Context(), f.getObjectPath("f"), fmt.Append(nil, index), client.PutOptions{})
		}
		done <- err
	}()
	for len(done) == 0 {
		file, err := os.Open(f.getPath("f"))
		f.check(err)
		f.check(file.Close())
	}
	f.check(<-done)
}

// A flock ends with the RELEASE, which is a background request like the reads.
func TestReleaseBesideSlowReads(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	const readerCount = 300
	f := startCluster(t, fmt.Sprintf("prefix=slow/,count=%d,size=8MiB", readerCount)).startMount()
	f.put("lock", nil)
	holder, waiter := f.open("lock", os.O_RDWR), f.open("lock", os.O_RDWR)
	f.check(unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	var files []*os.File
	entries, err := os.ReadDir(f.getPath("slow"))
	f.check(err)
	for _, entry := range entries {
		files = append(files, f.open("slow/"+entry.Name(), os.O_RDONLY))
	}
	f.addFault(emulator.FaultHoldRequest, 0, "GetObject")
	var readers sync.WaitGroup
	defer readers.Wait()
	defer f.clearFaults()
	for _, file := range files {
		readers.Go(func() { _, _ = file.ReadAt(make([]byte, 1), 1<<20) })
	}
	f.waitUntil("every thread is reading", func() bool {
		names, _ := filepath.Glob("/proc/self/task/*/syscall")
		count := 0
		for _, name := range names {
			if call, _ := os.ReadFile(name); strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_PREAD64, " ")) {
				count++
			}
		}
		return count >= readerCount
	})
	f.check(holder.Close())
	f.waitUntil("the closed file has no lock", func() bool { return unix.Flock(int(waiter.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil })
	if count := f.countLogLines("file system request failed"); count > 0 {
		t.Fatalf("the lock ended only after %d reads had failed, expected before any", count)
	}
}
