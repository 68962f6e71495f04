package fuse

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestMisorderingLastsWhileDeletesContinue(t *testing.T) {
	times, now := newDirectoryTimes(), time.Now()
	times.recordChange("b/run/large/", "b/run/small/", "b/other/deeper/small/")
	times.recordStat("b/run/small/", true, now)
	times.recordStat("b/other/deeper/small/", true, now)
	if times.recordRemoval("b/run/small/d/f", now, now) {
		t.Error("a delete is misordered before any sampled stat")
	}
	times.recordStat("b/run/large/", false, now)
	if times.recordRemoval("b/run/large/f", now, now) || times.recordRemoval("b/other/deeper/small/f", now, now) {
		t.Error("a delete in the sampled directory, or at another depth, is misordered")
	}
	for index := range 3 {
		if now = now.Add(misorderingTimeout - time.Second); !times.recordRemoval("b/run/small/d/f", now, now) {
			t.Errorf("delete %d of one removal is not misordered", index)
		}
	}
	if times.recordRemoval("b/run/small/d/f", now, now.Add(misorderingTimeout)) {
		t.Error("a delete is misordered after misorderingTimeout")
	}
}

func TestMisorderingAcrossParentsAndRenames(t *testing.T) {
	times, now := newDirectoryTimes(), time.Now()
	times.recordChange("b/1/large/", "b/2/earlier-sort/", "b/2/before/", "b/3/after/", "b/4/moved/", "b/5/later-sort/")
	times.recordStat("b/2/earlier-sort/", true, now.Add(-sortDuration))
	times.recordStat("b/2/before/", true, now)
	times.recordStat("b/1/large/", false, now)
	for _, directory := range []object.Path{"b/3/after/", "b/4/moved/", "b/4/older/"} {
		times.recordStat(directory, true, now)
	}
	times.moveDirectory("b/4/moved/", "b/removed/", nil)
	now = now.Add(sortDuration)
	times.recordStat("b/5/later-sort/", true, now)
	for file, expected := range map[object.Path]bool{
		"b/2/before/f": true, "b/3/after/d/f": true, "b/removed/f": true,
		"b/1/large/f": false, "b/2/earlier-sort/f": false, "b/4/older/f": false, "b/5/later-sort/f": false,
	} {
		if actual := times.recordRemoval(file, now, now); actual != expected {
			t.Errorf("recordRemoval of %s returned %t, expected %t", file, actual, expected)
		}
	}
}
