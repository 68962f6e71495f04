package fuse

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestSampledStatProtectsEarlierFilesOutsideItsDirectory(t *testing.T) {
	var stats sampledStats
	statAt := time.Now()
	longBefore, lastProtectedAt := statAt.AddDate(-1, 0, 0), statAt.Add(misorderingSlack-time.Second)
	expectCopy := func(file object.Path, modifiedAt time.Time, expected bool) {
		t.Helper()
		if actual := stats.needsCopy(file, modifiedAt); actual != expected {
			t.Errorf("needsCopy of %s from %v after the stat returned %t, expected %t", file, modifiedAt.Sub(statAt), actual, expected)
		}
	}
	expectCopy("b/run/small/f", statAt, false)
	for range 2 * maxSampledStatCount {
		stats.record("b/run/large/", statAt)
	}
	for _, file := range []object.Path{"b/f", "b/run/small/d/f", "b/run/large2/f", "b/other/deeper/small/f"} {
		expectCopy(file, longBefore, true)
		expectCopy(file, lastProtectedAt, true)
		expectCopy(file, statAt.Add(misorderingSlack), false)
	}
	expectCopy("b/run/large/d/f", statAt, false)
	// These directories contain the file, and evict one that does not.
	nested := object.Path("b/")
	for index := range maxSampledStatCount {
		nested += object.Path(fmt.Sprint(index, "/"))
		stats.record(nested, statAt.Add(time.Hour))
	}
	expectCopy(nested+"f", lastProtectedAt, true)
	expectCopy(nested+"f", statAt.Add(misorderingSlack), false)
}

func TestRenameKeepsCopyOnlyIfItEndsTheProtection(t *testing.T) {
	var stats sampledStats
	statAt := time.Now()
	later := statAt.Add(24 * time.Hour)
	stats.record("b/large/", statAt)
	for name, test := range map[string]struct {
		destination     object.Path
		modifiedAt, now time.Time
		expected        bool
	}{
		"at once":                    {"b/removed/f", statAt, statAt, false},
		"a day later":                {"b/removed/f", statAt, later, true},
		"into the sampled directory": {"b/large/f", statAt, statAt, true},
		"of a later file":            {"b/removed/f", later, later, false},
	} {
		if actual := stats.needsCopyAtRename("b/small/f", test.destination, test.modifiedAt, test.now); actual != test.expected {
			t.Errorf("%s: needsCopyAtRename returned %t, expected %t", name, actual, test.expected)
		}
	}
}
