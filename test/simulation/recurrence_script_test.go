package simulation

import (
	"testing"
	"time"

	storescheduler "github.com/loxbridge/ringcache/internal/store/scheduler"
)

// The key gets the bytes X, Y and X, and the first and third write one fingerprint. A LIST has read Y, and its response is held while the owner
// returns the attributes of the third write. The fingerprint alone cannot tell the oracle that, so the script does.
func TestScriptNoVersionReplacesTheAttributesOfALaterWrite(t *testing.T) {
	for name, startList := range map[string]func(*replicaScript){
		"refresh":           (*replicaScript).waitForRefresh,
		"new view":          func(s *replicaScript) { s.startOpen(s.successor, newOpenRequest(newQuery(s.directory, "/"))) },
		"view at the owner": func(s *replicaScript) { s.startOpen(s.owner, newOpenRequest(newQuery(s.directory, "/"))) },
	} {
		s := newReplicaScript(t)
		s.putDirectly(s.key)
		first := s.key.getLatest()
		s.replicate()
		s.owner.process.node.Coherence.ExpectResponses(s.key.path)
		s.wait(settleTime)
		s.putDirectly(s.key)
		release := s.hold(matchResponse(storeList))
		startList(s)
		s.wait(settleTime)
		s.writeObject(s.key, first.ETag)
		s.key.versions[len(s.key.versions)-1].Fingerprint = first

		engine, watermarks := s.owner.process.node.Coherence, new(call)
		result := &storescheduler.ObserveResult{Version: first}
		result.StartedAt, result.Date = s.owner.clock.read(s.now), s.getStoreDate()
		s.schedule(s.owner.process, 0, func() { engine.SetWatermarks(s.key.path, result, func(err error) { *watermarks = call{true, err} }) })
		s.finish(watermarks)
		if served, _, ok := engine.TryLookup(s.key.path, s.owner.clock.read(s.now)); !ok || served != first {
			t.Fatalf("%s: the owner has %s (%t) after it has set the watermarks, expected the first version", name, describeVersion(served), ok)
		}
		s.key.versions[len(s.key.versions)-1].requiredAt = s.now
		release()
		s.wait(time.Second)
		s.listDirectory()
		s.stat(s.key)
	}
}
