package auth

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestParentSegmentsDoNotLeaveAGrant(t *testing.T) {
	key := &Key{Grants: []Grant{{Prefix: "bucket/train/", Access: Write}, {Prefix: "other/", Access: Read}}}
	for path, expected := range map[object.Path]bool{
		"bucket/train/../secret": false, "bucket/train/a/../../secret": false, "other/../bucket/secret": false,
		"bucket/train/../": false, "bucket/train/../train-2/a": false,
		"bucket/train/a/../b": true, "bucket/train/a/..": true, "bucket/train/..hidden": true, "other/a/../b": true,
	} {
		if key.Allows(Read, path) != expected {
			t.Errorf("Allows(%q) is %t, expected %t", path, !expected, expected)
		}
	}
	if !NewUnrestrictedKey("id", "secret").Allows(Write, "bucket/../../a") {
		t.Error("an unrestricted key is denied a path with parent segments")
	}
}
