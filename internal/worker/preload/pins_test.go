package preload

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestForgottenRemovalDoesNotRestorePin(t *testing.T) {
	for _, isOutdatedFirst := range []bool{false, true} {
		newPins := func() *Pins { return LoadPins(filepath.Join(t.TempDir(), "pins.json"), slog.New(slog.DiscardHandler)) }
		current, outdated := newPins(), newPins()
		current.merge(current.withChange([]object.Path{"b/kept/", "b/removed/"}, true))
		outdated.merge(current.getRules())
		current.merge(current.withChange([]object.Path{"b/removed/"}, false))
		var prefixes []object.Path
		for index := range MaxPinCount {
			prefixes = append(prefixes, object.Path(fmt.Sprintf("b/%d/", index)))
		}
		current.merge(current.withChange(prefixes, false))
		order := []*Pins{current, outdated}
		if isOutdatedFirst {
			slices.Reverse(order)
		}
		for index, pins := range order {
			pins.merge(order[1-index].getRules())
			if pinned := pins.GetPrefixes(); !slices.Equal(pinned, []object.Path{"b/kept/"}) {
				t.Errorf("the pins are %q with isOutdatedFirst=%t, expected only b/kept/", pinned, isOutdatedFirst)
			}
		}
	}
}
