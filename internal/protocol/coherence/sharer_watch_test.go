package coherence

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// Rounds need the closed watches too (R11), and misses need exactly the open ones.
func TestWatchTreesFollowEveryTransition(t *testing.T) {
	const prefix, viewCount = "bucket/d/", 6
	type state struct{ hasExtent, isClosed bool }
	engine, _ := newIsolatedEngine()
	sharer := &engine.sharer
	sharer.retainRegistration(prefix)
	random, states := rand.New(rand.NewPCG(1, 0)), map[uint64]state{}
	for step := range 5000 {
		info := ViewInfo{Server: peer.Worker{Incarnation: 2}, Sequence: random.Uint64N(viewCount)}
		info.Prefix = prefix
		current, w := states[info.Sequence], sharer.watches[info.getID()]
		switch operation := random.IntN(4); {
		case operation == 0:
			sharer.recordWatch(&info)
			states[info.Sequence] = current
		case operation == 1:
			info.HasExtent, info.End = true, "d/m"
			sharer.recordWatch(&info)
			states[info.Sequence] = state{true, current.isClosed}
		case w == nil:
		case operation == 2:
			sharer.closeWatch(w)
			states[info.Sequence] = state{current.hasExtent, true}
		default:
			sharer.removeWatch(w)
			sharer.closeWatch(w) // as a late reply does
			sharer.removeWatch(w)
			delete(states, info.Sequence)
		}
		for path, isInExtent := range map[object.Path]bool{prefix + "a": true, prefix + "z": false} {
			var all, open []uint64
			for sequence := range uint64(viewCount) {
				if s, ok := states[sequence]; ok && (isInExtent || !s.hasExtent) {
					all = append(all, sequence)
					if !s.isClosed {
						open = append(open, sequence)
					}
				}
			}
			expectWatches(t, fmt.Sprint("watchTree after step ", step), &sharer.watchTree, path, all)
			expectWatches(t, fmt.Sprint("openWatchTree after step ", step), &sharer.openWatchTree, path, open)
		}
	}
}

func expectWatches(t *testing.T, description string, tree *span.Tree[*watch], path object.Path, expected []uint64) {
	t.Helper()
	var sequences []uint64
	for w := range tree.Containing(path) {
		sequences = append(sequences, w.Sequence)
	}
	slices.Sort(sequences)
	if !slices.Equal(sequences, expected) {
		t.Fatalf("%s has the views %v at %s, expected %v", description, sequences, path, expected)
	}
}
