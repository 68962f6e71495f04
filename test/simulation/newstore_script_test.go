package simulation

import (
	"testing"
	"time"
)

func TestScriptOnlyTheFirstEpochOfANewStoreSettlesAtOnce(t *testing.T) {
	for name, fail := range map[string]func(s *script, old *worker){
		"the document is deleted": func(s *script, _ *worker) { s.deleteDocument() },
		"the member is cut off":   func(s *script, old *worker) { s.applyEffect(effectDrop, matchCut(old)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newProductionConfig(2)
			c.hasNewStore = true
			s := newStoppedScript(t, 1, c)
			old, successor := s.workers[0], s.workers[1]
			s.startProcess(old)
			s.waitUntil("the first worker serves", time.Second, s.isConverged)

			s.applyEffect(effectDrop, matchStore(old))
			fail(s, old)
			s.startProcess(successor)
			if elapsed := s.waitUntilSettledWithout(old); elapsed < c.node.Membership.StoreLease {
				t.Fatalf("the successor served after %v, expected at least the store lease", elapsed)
			}
		})
	}
}
