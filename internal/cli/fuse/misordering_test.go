package fuse

import (
	"testing"
	"time"
)

func TestMisorderingLastsWhileDeletesContinue(t *testing.T) {
	times, now := newDirectoryTimes(), time.Now()
	times.recordChange("b/run/large/", "b/run/small/", "b/other/small/")
	times.recordStat("b/run/small/", true, now)
	times.recordStat("b/other/small/", true, now)
	if times.recordRemoval("b/run/small/d/f", now, now) {
		t.Error("a delete is misordered before any sampled stat")
	}
	times.recordStat("b/run/large/", false, now)
	if times.recordRemoval("b/run/large/f", now, now) || times.recordRemoval("b/other/small/f", now, now) {
		t.Error("a delete in the sampled directory, or under another parent, is misordered")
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
