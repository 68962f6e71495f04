package blockcache

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func countPageFaults(t *testing.T, task func()) int {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_THREAD, &before); err != nil {
		t.Fatal(err)
	}
	task()
	if err := unix.Getrusage(unix.RUSAGE_THREAD, &after); err != nil {
		t.Fatal(err)
	}
	return int(after.Minflt - before.Minflt)
}

func TestExtentAfterAHoleKeepsItsPages(t *testing.T) {
	const size = hugePageSize / 2
	a, err := newArena(minHugePageLimit, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer a.close()
	var last extent
	fillExtent := func() {
		last, _ = a.allocate(size)
		for offset := 0; offset < size; offset += pageSize {
			a.getBytes(last)[offset] = 2
		}
	}
	maxFaultCount := size / pageSize / 2
	if countPageFaults(t, fillExtent) > maxFaultCount {
		t.Skip("the kernel has supplied no huge page")
	}
	a.truncate(&last, size-pageSize)
	if faultCount := countPageFaults(t, fillExtent); faultCount > maxFaultCount {
		t.Errorf("the second half of a huge page took %d faults, expected at most %d", faultCount, maxFaultCount)
	}
}
