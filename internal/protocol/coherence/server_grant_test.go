package coherence

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// computeQueue is a Host whose computations run when the test says so.
type computeQueue struct {
	Host
	pending []func()
}

func (q *computeQueue) Compute(work, done func()) { q.pending = append(q.pending, work, done) }

func (q *computeQueue) runPending() {
	for index := 0; index < len(q.pending); index++ {
		q.pending[index]()
	}
}

type eventDiscarder struct{ peer.Host }

func (eventDiscarder) CountEvent(string) {}

// An owner takes a path that its partition lacks as absent, so the owner index of one snapshot must never select from another.
func TestGrantsKeepTheirSnapshotAcrossARefresh(t *testing.T) {
	placement := ring.New(ring.Document{Members: []ring.Member{{ID: "a", Weight: 1}, {ID: "b", Weight: 1}}})
	newListing := func(firstKey int) *snapshot {
		var entries object.Entries
		for index := range 100 {
			entries = entries.Append(fmt.Sprintf("%03d", firstKey+index), object.Fingerprint{ETag: object.ParseETag("a")})
		}
		return indexEntries("bucket/", entries)
	}
	previous, next, names := newListing(0), newListing(1), span.Set{span.New("bucket/", "bucket0")}
	host, v := new(computeQueue), &view{snapshot: previous}
	server := &viewServer{environment: &environment{host: host, network: &peer.Network{Host: eventDiscarder{}}}}
	checkedCount := 0
	requestGrant := func(ownerIndex int) {
		g := &grant{view: v, snapshot: v.snapshot, owners: v.owners, extent: names, names: names, request: new(viewRequest), status: new(viewStatus)}
		set := &grantSet{grants: []*grant{g}, placement: placement, ownerIndex: ownerIndex, budget: 1 << 20, scannedCount: 1}
		server.fillGrants(set, func() {
			var expected object.Entries
			for index := range g.snapshot.countEntries() {
				if placement.GetOwnerIndex(object.NewPath("bucket", g.snapshot.getKey(index)).Hash()) == ownerIndex {
					expected = append(expected, g.snapshot.getEntries(index, index+1)...)
				}
			}
			if checkedCount++; !bytes.Equal(g.status.Entries, expected) {
				t.Errorf("grant %d has the entries %q, expected %q", checkedCount, g.status.Entries, expected)
			}
		})
	}
	requestGrant(0)
	requestGrant(1) // It waits for the owner index of the first.
	v.snapshot, v.owners = next, ownerIndex{}.moveTo(placement, next)
	host.runPending()
	host.pending = nil
	requestGrant(0)
	if host.runPending(); checkedCount != 3 {
		t.Errorf("%d grants were sent, expected 3", checkedCount)
	}
}
