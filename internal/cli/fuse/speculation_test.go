//go:build fuse && linux

package fuse_test

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// A file of up to four blocks takes one store request.
func testColdFilesOfSeveralBlocks(f fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f = f.startOwnMount()
	const fileCount = 4
	content := string(dataset.Generate(3, 2_828_486))
	// A busy machine can delay a first block until its lookup gives up on it. Only a round with so slow a read is repeated.
	const firstBlockTimeout = time.Second
	roundCount := 0
	f.waitUntil("each file of a round takes one GET and no HEAD", func() bool {
		roundCount++
		prefix := fmt.Sprint("round-", roundCount, "-")
		for index := range fileCount + 1 {
			f.putDirectly(fmt.Sprint(prefix, index), content)
		}
		var slowest time.Duration
		readFile := func(index int) {
			startedAt := time.Now()
			f.checkMounted(fmt.Sprint(prefix, index), content)
			slowest = max(slowest, time.Since(startedAt))
		}
		readFile(0)
		getHeadCount, getGetCount := f.countRequests(prefix, "HeadObject"), f.countRequests(prefix, "GetObject")
		for index := range fileCount {
			readFile(index + 1)
		}
		headCount, getCount := getHeadCount(), getGetCount()
		isExpected := headCount == 0 && getCount == fileCount
		if !isExpected && slowest < firstBlockTimeout {
			f.Fatalf("%d files took %d HEADs and %d GETs, expected one GET each; the slowest read took %v", fileCount, headCount, getCount, slowest)
		}
		return isExpected
	})
}

// usesPageCache reads the first page of key, has the version removed, and reads half of that page, which is another range.
func (f fixture) usesPageCache(key string, content []byte) bool {
	f.put(key, content)
	file, page := f.open(key, os.O_RDONLY), make([]byte, 4096)
	f.checkBytes(file, content[:len(page)])
	f.removeVersion(key)
	if f.isFirstPageEvicted(file) {
		return true
	}
	_, err := file.ReadAt(page[:len(page)/2], 0)
	if err != nil {
		f.checkError(err, syscall.ESTALE)
	}
	return err == nil
}

func testColumnReadsBypassThePageCache(f fixture) {
	content := dataset.Generate(4, 4<<20)
	for name, test := range map[string]struct {
		read          func(*os.File)
		usesPageCache bool
	}{
		"columns": {func(file *os.File) { f.checkBytes(file, content[:1<<20]) }, false},
		"whole":   {func(file *os.File) { f.checkBytes(file, content) }, true},
		"small-calls": {func(file *os.File) {
			for index := range 64 {
				f.checkBytes(file, content[index<<10:][:1<<10])
			}
		}, true},
		"mapping": {func(file *os.File) {
			mapping, err := syscall.Mmap(int(file.Fd()), 0, len(content), syscall.PROT_READ, syscall.MAP_PRIVATE)
			f.check(err)
			f.checkEqual("the mapping", string(mapping[:8]), string(content[:8]))
			f.check(syscall.Munmap(mapping))
		}, true},
	} {
		f.put(name+"/first.parquet", content)
		test.read(f.open(name+"/first.parquet", os.O_RDONLY))
		if actual := f.usesPageCache(name+"/second.parquet", content); actual != test.usesPageCache {
			f.Errorf("after a reader of %s, the next open uses the page cache: %t, expected %t", name, actual, test.usesPageCache)
		}
	}
}

func testRepeatedColumnReads(f fixture) {
	const key, length = "table.parquet", 100_000
	checkRanges := func(file *os.File, content []byte, indexes ...int64) {
		for _, index := range indexes {
			f.checkBytes(io.NewSectionReader(file, index*length, length), content[index*length:][:length])
		}
	}
	// Two versions of one size have the same ranges.
	for seed := range 2 {
		content := dataset.Generate(uint64(seed), 4<<20)
		f.put(key, content)
		checkRanges(f.open(key, os.O_RDONLY), content, 3, 9)
		// The stream of consecutive reads must not continue at a range that was cached.
		checkRanges(f.open(key, os.O_RDONLY), content, 1, 2, 3, 4, 5)
		file := f.open(key, os.O_RDONLY)
		f.removeVersion(key)
		checkRanges(file, content, 9, 1, 2, 3, 4, 5)
		_, err := file.ReadAt(make([]byte, length), 20*length)
		f.checkError(err, syscall.ESTALE)
	}
}

func testCreateStreak(f fixture) {
	createdCount := 0
	createFiles := func(count int) {
		for range count {
			createdCount++
			f.check(os.WriteFile(f.getPath(fmt.Sprint("created-", createdCount)), nil, 0o644))
		}
	}
	// A busy machine can delay some listings until they are hedged.
	getHeadCount := f.countRequests("created-", "HeadObject")
	f.waitUntil("a create takes no HEAD", func() bool {
		headCount := getHeadCount()
		createFiles(1)
		return getHeadCount() == headCount
	})
	// The listing finds direct writes, also behind more names than it reads.
	for _, name := range []string{"file", "directory", "hidden"} {
		createFiles(8)
		key := name
		if name != "file" {
			key += "/f"
			f.putDirectly(name+".txt", "x")
		}
		for index := 0; name == "hidden" && index < 20; index++ {
			f.putDirectly(fmt.Sprint(name, "-", index), "x")
		}
		f.putDirectly(key, "direct")
		f.checkMounted(key, "direct")
	}
	createFiles(8)
	_, err := os.OpenFile(f.getPath("created-1"), os.O_CREATE|os.O_EXCL, 0o644)
	f.checkError(err, fs.ErrExist)
}
