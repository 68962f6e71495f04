package simulation

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/metadata"
)

// A relay decodes and encodes the body of a call, so one from a release without standby copies drops the fields that it
// does not know. The heir must not acknowledge such a revocation and keep its copy.
func TestScriptRevocationThroughRelayOfEarlierRelease(t *testing.T) {
	s := newStandbyScript(t)
	relay, relayedCount := s.holder, 0
	s.holder = s.heir // a worker of that release sends no standby copies
	s.openRangeView("")
	repair := s.applyEffect(effectDrop, func(t *transit) bool {
		if t.envelope == nil || t.from != s.owner {
			return false
		}
		if request, ok := t.envelope.Body.(*metadata.RevokeRequest); ok && t.to == relay {
			t.envelope.Body = &metadata.RevokeRequest{Sequence: request.Sequence, Names: request.Names}
			relayedCount++
		}
		return t.to == s.heir && relayedCount == 0
	})
	s.putThrough(s.key)
	if repair(); relayedCount == 0 {
		t.Fatal("no revocation took the relay, so the script did not force its interleaving")
	}
	s.crashOwner()
	s.expectStoreRequests(1, s.key)
}
