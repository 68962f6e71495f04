package preload

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

var testPrefixes = []object.Path{"b/pinned/"}

func newPins(t *testing.T) *Pins {
	return LoadPins(filepath.Join(t.TempDir(), "pins.json"), slog.New(slog.DiscardHandler))
}

func reloadPins(pins *Pins) *Pins {
	pins.save()
	return LoadPins(pins.fileName, pins.logger)
}

func exchangeRules(caller, callee *Pins) {
	callee.merge(caller.getRules())
	caller.merge(callee.getRules())
}

// displaceRemovals makes pins forget the rules of all earlier removals.
func displaceRemovals(pins *Pins) {
	var prefixes []object.Path
	for index := range MaxPinCount {
		prefixes = append(prefixes, object.Path(fmt.Sprintf("b/%d/", index)))
	}
	pins.addRules(prefixes, false)
}

func expectPrefixes(t *testing.T, expected []object.Path, workers ...*Pins) {
	t.Helper()
	for index, pins := range workers {
		if actual := pins.GetPrefixes(); !slices.Equal(actual, expected) {
			t.Fatalf("worker %d has the pins %q, expected %q", index, actual, expected)
		}
	}
}

// The pin was made while the worker with the removals was stopped.
func TestRemovalsOfOtherPrefixesKeepPin(t *testing.T) {
	for caller := range 2 {
		workers := []*Pins{newPins(t), newPins(t)}
		workers[0].addRules(testPrefixes, true)
		time.Sleep(time.Millisecond)
		displaceRemovals(workers[1])
		exchangeRules(workers[caller], workers[1-caller])
		expectPrefixes(t, testPrefixes, workers...)
	}
}

// One worker misses an unpin, because it is stopped or concurrent unpins precede the exchange.
func TestForgottenRemovalDoesNotRestorePin(t *testing.T) {
	for name, getSuccessor := range map[string]func(*Pins) *Pins{
		"running": func(pins *Pins) *Pins { return pins }, "restarted": reloadPins,
		"replaced": func(pins *Pins) *Pins {
			successor := newPins(t)
			exchangeRules(pins, successor)
			return successor
		},
	} {
		for caller := range 2 {
			t.Run(fmt.Sprint(name, caller), func(t *testing.T) {
				workers := []*Pins{newPins(t), newPins(t)}
				workers[0].addRules(testPrefixes, true)
				exchangeRules(workers[0], workers[1])
				workers[1].addRules(testPrefixes, false)
				displaceRemovals(workers[1])
				workers = []*Pins{getSuccessor(workers[0]), getSuccessor(workers[1])}
				exchangeRules(workers[caller], workers[1-caller])
				expectPrefixes(t, nil, workers...)
				workers[caller].addRules(testPrefixes, true)
				exchangeRules(workers[0], workers[1])
				expectPrefixes(t, testPrefixes, workers...)
			})
		}
	}
}

// A worker with a new data directory has started before the one that knows the earlier changes.
func TestChangeAtNewWorkerSupersedesEarlierOnes(t *testing.T) {
	for isPinned, expected := range map[bool][]object.Path{true: testPrefixes, false: nil} {
		stopped, added := newPins(t), newPins(t)
		stopped.addRules(testPrefixes, isPinned)
		stopped.addRules(testPrefixes, !isPinned)
		time.Sleep(time.Millisecond)
		added.addRules(testPrefixes, isPinned)
		exchangeRules(stopped, added)
		expectPrefixes(t, expected, stopped, added)
	}
}

func TestChangeSupersedesRuleOfClockThatIsAhead(t *testing.T) {
	ahead, pins := newPins(t), newPins(t)
	ahead.setRule(testPrefixes[0], false, uint64(time.Now().Add(time.Hour).UnixMicro()))
	exchangeRules(ahead, pins)
	pins.addRules(testPrefixes, true)
	exchangeRules(ahead, pins)
	expectPrefixes(t, testPrefixes, ahead, pins)
}

func TestPinOfEarlierReleaseIsKeptUntilItsRemoval(t *testing.T) {
	workers := []*Pins{newPins(t), newPins(t)}
	for index, pins := range workers {
		if err := os.WriteFile(pins.fileName, []byte(`[{"prefix":"Yi9waW5uZWQv","is_pinned":true,"revision":7}]`), 0o600); err != nil {
			t.Fatal(err)
		}
		workers[index] = LoadPins(pins.fileName, pins.logger)
	}
	exchangeRules(workers[0], workers[1])
	expectPrefixes(t, testPrefixes, workers...)
	workers[1].addRules(testPrefixes, false)
	displaceRemovals(workers[1])
	workers[0] = LoadPins(workers[0].fileName, workers[0].logger)
	exchangeRules(workers[0], workers[1])
	expectPrefixes(t, nil, workers...)
}

// A worker of an earlier release returns every rule without its origin.
func TestRulesWithoutOriginsChangeNoPin(t *testing.T) {
	pins := newPins(t)
	pins.addRules(testPrefixes, true)
	returned := pins.getRules()
	for index := range returned {
		returned[index].Origin = 0
	}
	pins.merge(nil)
	pins.merge(returned)
	expectPrefixes(t, testPrefixes, pins)
	if pins.merge(returned) || pins.rules[testPrefixes[0]].Origin != pins.origin {
		t.Error("the rules of an earlier release have replaced equal ones")
	}
}

// Each change follows the previous one of its prefix. Messages are delayed and repeated, and workers restart.
func TestWorkersConvergeOnTheLastChangeOfEachPrefix(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		workers, isPinned := []*Pins{newPins(t), newPins(t), newPins(t), newPins(t)}, map[object.Path]bool{}
		messages, lastChanges := [][]pinRule{nil}, map[object.Path][]pinRule{}
		for range 150 {
			index := random.IntN(len(workers))
			switch pins, step := workers[index], random.IntN(10); {
			case step < 4:
				prefix := object.Path(fmt.Sprintf("p/%d/", random.IntN(12)))
				pins.merge(lastChanges[prefix])
				isPinned[prefix] = random.IntN(2) == 0
				pins.addRules([]object.Path{prefix}, isPinned[prefix])
				lastChanges[prefix] = pins.getRules()
				messages = append(messages, lastChanges[prefix])
			case step < 6:
				displaceRemovals(pins)
				messages = append(messages, pins.getRules())
			case step < 7:
				workers[index] = reloadPins(pins)
			default:
				pins.merge(messages[random.IntN(len(messages))])
			}
		}
		for _, pins := range slices.Concat(workers, workers) {
			exchangeRules(workers[0], pins)
		}
		maps.DeleteFunc(isPinned, func(_ object.Path, isPinned bool) bool { return !isPinned })
		expectPrefixes(t, slices.Sorted(maps.Keys(isPinned)), workers...)
	}
}

func TestKnownIssueForgottenOriginRestoresPin(t *testing.T) {
	stopped, running := newPins(t), newPins(t)
	stopped.addRules(testPrefixes, true)
	exchangeRules(stopped, running)
	running.addRules(testPrefixes, false)
	for origin := range uint64(maxOriginCount) {
		running.seenRevisions[origin+1] = running.rules[testPrefixes[0]].Revision
	}
	displaceRemovals(running)
	exchangeRules(stopped, running)
	knownissue.Check(t, len(running.GetPrefixes()) == 0, "a worker that has missed an unpin never restores the pin")
}
