package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
)

// newRuleHit returns a function that makes the next hit in the replicas of a worker, whose views have the given age.
func newRuleHit(t testing.TB, age time.Duration, rules ...freshness.Rule) (hit func()) {
	c := newProductionConfig(1)
	c.markerPatterns = []string{"default"}
	s := startScript(t, 1, c)
	keys := s.addObjects("data/train/shard-", 4000)
	if len(rules) > 0 {
		s.setRules(rules...)
	}
	s.list(newQuery("data/", ""))
	for end := s.now + age; s.now < end; s.wait(time.Second) {
		s.stat(keys[0], keys[1500], keys[2500], keys[3999])
	}
	engine, now, index := s.workers[0].process.node.Coherence, s.workers[0].clock.read(s.now), 0
	paths := make([]object.Path, len(keys))
	for index, k := range keys {
		paths[index] = k.path
	}
	return func() {
		index = (index + 1) % len(paths)
		if _, _, ok := engine.TryLookup(paths[index], now); !ok {
			t.Fatalf("%s is no hit", paths[index])
		}
	}
}

func newUnrelatedRules(count int) (rules []freshness.Rule) {
	for index := range count {
		rules = append(rules, newImmutableRule(fmt.Sprintf("data/set%d/", index)))
	}
	return rules
}

func TestExtendedHitDoesNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(100, newRuleHit(t, beyondBound, newImmutableRule("data/"))); count > 0 {
		t.Errorf("a hit allocates %v times, expected 0", count)
	}
}

func BenchmarkHitUnderRules(b *testing.B) {
	run := func(name string, age time.Duration, rules ...freshness.Rule) {
		b.Run(name, func(b *testing.B) {
			for hit := newRuleHit(b, age, rules...); b.Loop(); {
				hit()
			}
		})
	}
	run("NoRule", time.Second)
	run("DefaultBeside100Rules", time.Second, newUnrelatedRules(100)...)
	run("Immutable", beyondBound, newImmutableRule("data/"))
	run("ImmutableBeside100Rules", beyondBound, append(newUnrelatedRules(100), newImmutableRule("data/"))...)
}
