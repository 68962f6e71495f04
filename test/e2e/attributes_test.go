package e2e

import (
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// checkRewrittenAttributes changes only attributes, directly and invisibly to every listing, and then calls reveal.
// The old attributes are cached once beside an entry, and once beside the replica of a view.
func checkRewrittenAttributes(f *fixture, reveal func(key string)) {
	listDirectory := func() { f.native.List(f.native.NewListRequest("d/", "")) }
	for _, isListed := range []bool{false, true} {
		key := f.rewriteWithinOneSecond(f.store, func(key string) {
			if isListed {
				f.syncPrefix("d/")
				listDirectory()
			}
			f.expectColor(key, "red")
		})
		reveal(key)
		listDirectory()
		f.expectColor(key, "blue")
		f.workers[0].PutWithAttributes(key, "content", newColor("green"))
		f.expectColor(key, "green")
	}
}

func checkAttributesOfOneSecond(f *fixture) {
	checkRewrittenAttributes(f, f.syncPath)
	checkRewrittenAttributes(f, func(string) { f.syncPrefix("") })
	checkRewrittenAttributes(f, func(string) { f.native.Put("d/_SUCCESS", "") })
}

func checkCostOfNewObject(f *fixture) {
	const readDuration = 4 * time.Second // past the age at which attributes are final
	counterIDs := map[string]int64{}
	for _, key := range []string{"listed/key", "direct/key", "through/key", "head-first/key"} {
		writer := f.store
		if key == "through/key" {
			writer = f.native
		}
		writer.PutWithAttributes(key, "content", newColor("red"))
		// The hold is too short to have an effect, and counts the requests.
		id, err := f.Client.AddFault(f.ctx, emulator.Fault{Kind: emulator.FaultHoldResponse, Delay: 1, Prefix: f.store.Path(key)})
		f.check(err)
		counterIDs[key] = id
	}
	f.native.List(f.native.NewListRequest("listed/", ""))
	f.native.Head("head-first/key")
	for start := time.Now(); time.Since(start) < readDuration; time.Sleep(50 * time.Millisecond) {
		for key := range counterIDs {
			f.workers[0].ExpectContent(key, "content")
			f.expectColor(key, "red")
		}
	}
	for key, id := range counterIDs {
		status, err := f.Client.GetFault(f.ctx, id)
		f.check(err)
		if status.TriggerCount < 1 || status.TriggerCount > 2 {
			f.T.Errorf("the reads of %s took %d store requests, expected 1 or 2", key, status.TriggerCount)
		}
	}
}

// Each listing opens a new view, which takes the path from its previous source.
func checkAttributesOutlastNewViews(f *fixture) {
	const viewCount, maxRequestCount = 10, 5
	key := strings.Repeat("d/", viewCount) + "key"
	f.store.PutWithAttributes(key, "content", newColor("red"))
	time.Sleep(7 * time.Second) // until no write can get the same fingerprint
	id, err := f.Client.AddFault(f.ctx, emulator.Fault{Kind: emulator.FaultHoldResponse, Delay: 1, Prefix: f.store.Path(key)})
	f.check(err)
	for depth := viewCount; depth > 0; depth-- {
		f.native.List(f.native.NewListRequest(strings.Repeat("d/", depth), ""))
		f.expectColor(key, "red")
		f.expectColor(key, "red")
	}
	status, err := f.Client.GetFault(f.ctx, id)
	f.check(err)
	if status.TriggerCount > maxRequestCount {
		f.T.Errorf("the attributes took %d store requests beside %d new views, expected at most %d", status.TriggerCount, viewCount, maxRequestCount)
	}
}
