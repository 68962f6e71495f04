//go:build fuse && linux

package fuse_test

import (
	"bytes"
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// A kernel can reclaim unmapped pages at any time, even with free memory. It counts those as evicted, but not the pages that a
// mount invalidates.

// getPageCounts returns the page cache's counts for the first length bytes of file. isKnown is false before Linux 6.5.
func (f fixture) getPageCounts(file *os.File, length int) (counts unix.Cachestat_t, isKnown bool) {
	f.Helper()
	err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Len: uint64(length)}, &counts, 0)
	if errors.Is(err, syscall.ENOSYS) {
		return counts, false
	}
	f.check(err)
	return counts, true
}

func (f fixture) isFirstPageEvicted(file *os.File) bool {
	counts, _ := f.getPageCounts(file, 1)
	return counts.Evicted > 0
}

func testOneCopyPerHost(f fixture) {
	expected := dataset.Generate(1, 65<<20)
	f.put("model", expected)
	f.checkBytes(f.open("model", os.O_RDONLY), expected)
	second := f.open("model", os.O_RDONLY)
	mapping, err := syscall.Mmap(int(second.Fd()), 0, len(expected), syscall.PROT_READ, syscall.MAP_PRIVATE)
	f.check(err)
	defer func() { f.check(syscall.Munmap(mapping)) }()
	if counts, isKnown := f.getPageCounts(second, len(expected)); isKnown {
		if pageCount := uint64(len(expected) / os.Getpagesize()); counts.Cache+counts.Evicted != pageCount {
			f.Fatalf("the second open has the page counts %+v, expected the %d pages of the first, cached or evicted", counts, pageCount)
		}
		// This reads the evicted pages again, and maps all.
		f.checkBytes(bytes.NewReader(mapping), expected)
	}
	f.removeVersion("model")
	f.checkBytes(second, expected)
	f.checkBytes(bytes.NewReader(mapping), expected)
}
