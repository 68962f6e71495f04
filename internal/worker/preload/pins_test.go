package preload

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// mergePinWithRemovals returns the pins of two workers after an exchange. One has only a pin of revision 1, and the other
// only MaxPinCount removals of later revisions.
func mergePinWithRemovals(t *testing.T) (pinned [2][]object.Path) {
	rules := [2][]pinRule{{{[]byte("b/pinned/"), true, 1}}}
	for index := range MaxPinCount {
		rules[1] = append(rules[1], pinRule{fmt.Appendf(nil, "b/%d/", index), false, 3})
	}
	for index := range rules {
		pins := LoadPins(filepath.Join(t.TempDir(), "pins.json"), slog.New(slog.DiscardHandler))
		pins.merge(rules[index])
		pins.merge(rules[1-index])
		pinned[index] = pins.GetPrefixes()
	}
	return pinned
}

// The pin was made while the worker with the removals was stopped.
func TestRemovalsOfOtherPrefixesKeepPin(t *testing.T) {
	for index, pinned := range mergePinWithRemovals(t) {
		if !slices.Equal(pinned, []object.Path{"b/pinned/"}) {
			t.Errorf("worker %d has the pins %q, expected b/pinned/", index, pinned)
		}
	}
}

// The pin was removed in revision 2, which has been forgotten. The rules are those of TestRemovalsOfOtherPrefixesKeepPin.
func TestKnownIssueForgottenRemovalRestoresPin(t *testing.T) {
	pinned := mergePinWithRemovals(t)
	knownissue.Check(t, len(pinned[0])+len(pinned[1]) == 0, "a worker that has missed an unpin does not restore the pin")
}

// Both workers run. Concurrent unpins reach the first between its own unpin and the exchange that passes that on.
func TestKnownIssueConcurrentUnpinsRestorePin(t *testing.T) {
	var workers [2]*Pins
	for index := range workers {
		workers[index] = LoadPins(filepath.Join(t.TempDir(), "pins.json"), slog.New(slog.DiscardHandler))
		workers[index].merge([]pinRule{{[]byte("b/pinned/"), true, 1}})
	}
	workers[0].merge([]pinRule{{[]byte("b/pinned/"), false, 2}})
	var removals []pinRule
	for index := range MaxPinCount {
		removals = append(removals, pinRule{fmt.Appendf(nil, "b/%d/", index), false, 3})
	}
	workers[0].merge(removals)
	workers[1].merge(workers[0].getRules())
	workers[0].merge(workers[1].getRules())
	knownissue.Check(t, len(workers[0].GetPrefixes())+len(workers[1].GetPrefixes()) == 0, "an unpin holds beside concurrent unpins")
}
