package preload

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

func TestMissedErasuresMatchOnlyTheirSelections(t *testing.T) {
	var log erasureLog
	for _, erasure := range []struct {
		id        string
		selection Selection
	}{
		{"counted", Selection{Prefixes: []object.Path{"b/counted/"}}},
		{"missed", Selection{Prefixes: []object.Path{"b/users/42/"}, Paths: []object.Path{"b/file"}}},
	} {
		log.add(loggedErasure{erasure.id, encodeDigests(erasure.selection)})
	}
	missed, _ := log.listMissed(1)
	match := newDigestMatcher(missed)
	for path, expected := range map[object.Path]bool{
		"b/users/42/a": true, "b/file": true, "b/users/420/a": false, "b/file-2": false, "b/u": false, "b/counted/a": false,
	} {
		if match(blockcache.Key{Path: path}) != expected {
			t.Errorf("the match of %s is %t, expected %t", path, !expected, expected)
		}
	}
	if missed, _ = log.listMissed(2); newDigestMatcher(missed) != nil {
		t.Error("a worker that has missed nothing gets a matcher, expected nil")
	}
}

func TestErasureLogIsBoundedAndThenMatchesEverything(t *testing.T) {
	var log erasureLog
	for index := range maxLoggedErasures + 1 {
		log.add(loggedErasure{fmt.Sprintf("%0*d", maxErasureIDLength, index), make([]byte, 100*digestSize)})
	}
	if size := len(must.Get(json.Marshal(log))); size > store.MaxSmallBodySize {
		t.Errorf("the log has %d bytes, expected at most %d", size, store.MaxSmallBodySize)
	}
	for appliedCount, expected := range map[uint64]bool{0: true, 1: true, log.Count - 10: false} {
		if missed, isComplete := log.listMissed(appliedCount); newDigestMatcher(missed)(blockcache.Key{Path: "b/any"}) != expected || isComplete != (appliedCount > 0) {
			t.Errorf("after %d of %d erasures the match of any path is %t, expected %t", appliedCount, log.Count, !expected, expected)
		}
	}
}

func TestReplacedErasureLogIsNoContinuation(t *testing.T) {
	newLog := func(ids string) (log erasureLog) {
		for id := range strings.FieldsSeq(ids) {
			log.add(loggedErasure{ID: id})
		}
		return log
	}
	for ids, expected := range map[string]uint64{"a b": 2, "a b c": 2, "a": 1, "a c d": 1, "c d": 0, "": 0} {
		if log := newLog(ids); log.countApplied([]string{"a", "b"}) != expected {
			t.Errorf("countApplied of %q is %d, expected %d", ids, log.countApplied([]string{"a", "b"}), expected)
		}
	}
}
