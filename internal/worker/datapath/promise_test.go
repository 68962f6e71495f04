package datapath

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
)

// A second write with the same fingerprint breaks the promise of an immutable rule. Its attributes are served first.
func TestAttributesDoNotGoBackAfterABrokenPromise(t *testing.T) {
	for name, isEarlierReceivedFirst := range map[string]bool{"late response": false, "late block": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			c.isPromised.Store(true)
			c.dateOffset.Store(10)
			path, version := c.put("object", 1, 100)
			service := c.getBlockOwner(path, 0)
			startRequest := func(seed uint64) (receive func() *response) {
				time.Sleep(time.Microsecond) // so that the clock advances
				timing := store.Timing{StartedAt: clock.Now(), Date: version.LastModified + 10}
				return func() *response {
					return service.recordResponse(path, object.Info{Fingerprint: version, Attributes: newAttributes(seed)}, timing)
				}
			}
			receiveEarlier := startRequest(1)
			var earlier *response
			if isEarlierReceivedFirst {
				if earlier = receiveEarlier(); !earlier.isFinal {
					t.Fatal("the attributes of a new immutable file are provisional, expected final")
				}
			}
			c.replaceAttributes(newAttributes(2))
			startRequest(2)()
			if !isEarlierReceivedFirst {
				earlier = receiveEarlier()
			}
			service.keepAttributes(path, earlier)
			c.setVersion(path, version)
			stat, err := service.Stat(t.Context(), native.StatRequest{Path: path, NeedsAttributes: true})
			if err != nil || stat.Attributes != newAttributes(2) {
				t.Errorf("a stat has %q (%v), expected %q", stat.Attributes, err, newAttributes(2))
			}
		})
	}
}
