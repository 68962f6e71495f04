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
		{"applied", Selection{Prefixes: []object.Path{"b/applied/"}}},
	} {
		log.add(loggedErasure{erasure.id, encodeDigests(erasure.selection)})
	}
	isApplied := func(id string) bool { return id == "applied" }
	match := log.newMissedMatcher(1, isApplied)
	for path, expected := range map[object.Path]bool{
		"b/users/42/a": true, "b/file": true, "b/users/420/a": false, "b/file-2": false, "b/u": false, "b/counted/a": false, "b/applied/a": false,
	} {
		if match(blockcache.Key{Path: path}) != expected {
			t.Errorf("the match of %s is %t, expected %t", path, !expected, expected)
		}
	}
	if log.newMissedMatcher(2, isApplied) != nil {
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
		if match := log.newMissedMatcher(appliedCount, func(string) bool { return false }); match(blockcache.Key{Path: "b/any"}) != expected {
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
	earlier := newLog("a b")
	for ids, expected := range map[string]bool{"a b": true, "a b c": true, "a": false, "a c d": false, "": false} {
		if log := newLog(ids); log.continues(&earlier) != expected {
			t.Errorf("continues of %q is %t, expected %t", ids, !expected, expected)
		}
	}
}
