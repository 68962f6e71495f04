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
		stats.record("b/run/large/", statAt, statAt)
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
		stats.record(nested, statAt.Add(time.Hour), statAt.Add(time.Hour))
	}
	expectCopy(nested+"f", lastProtectedAt, true)
	expectCopy(nested+"f", statAt.Add(misorderingSlack), false)
}

func TestRenameKeepsCopyOnlyIfItEndsTheProtection(t *testing.T) {
	var stats sampledStats
	statAt := time.Now()
	later := statAt.Add(24 * time.Hour)
	stats.record("b/large/", statAt, statAt)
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

func TestSampledDirectoryThatHasSeemedOlderProtectsItsOwnFiles(t *testing.T) {
	statAt := time.Now()
	reportedAt, betweenAt := statAt.Add(-time.Minute), statAt.Add(-time.Second)
	for name, test := range map[string]struct {
		path                   object.Path
		modifiedAt             time.Time
		precedesStat, expected bool
	}{
		"a newer time before the stat":  {"b/small/", betweenAt, true, true},
		"a newer time after the stat":   {"b/small/", betweenAt, false, true},
		"an older time before the stat": {"b/small/", reportedAt.Add(-time.Second), true, false},
		"an older time after the stat":  {"b/small/", reportedAt.Add(-time.Second), false, false},
		"a change after the stat":       {"b/small/", statAt.Add(time.Second), false, false},
		"a time in the directory":       {"b/large/d/", betweenAt, false, false},
	} {
		var stats sampledStats
		if test.precedesStat {
			stats.recordExactTime(test.path, test.modifiedAt)
		}
		stats.record("b/large/", reportedAt, statAt)
		if !test.precedesStat {
			stats.recordExactTime(test.path, test.modifiedAt)
		}
		stats.record("b/large/", statAt.Add(time.Hour), statAt.Add(time.Hour)) // This is the stat of the removal.
		if actual := stats.needsCopy("b/large/f", reportedAt); actual != test.expected {
			t.Errorf("%s: needsCopy returned %t, expected %t", name, actual, test.expected)
		}
	}
}
