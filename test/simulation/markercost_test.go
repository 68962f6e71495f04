package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// newMarkerCostScript returns a dataset with an old marker in each of the directories that getDirectory returns.
func newMarkerCostScript(t *testing.T, specText string, getDirectory func(key string) string) (s *costScript, markers []*keyHistory) {
	t.Helper()
	c := newProductionConfig(3)
	c.markerPatterns = []string{"_SUCCESS"}
	s = newCostScriptWithConfig(t, c, specText)
	for _, k := range s.keys {
		if key := getDirectory(k.key) + "_SUCCESS"; len(markers) == 0 || markers[len(markers)-1].key != key {
			stored := object.Fingerprint{ETag: s.store.newETag(), LastModified: 1}
			markers = append(markers, &keyHistory{key: key, path: object.NewPath(bucket, key), versions: []version{{Fingerprint: stored}}})
		}
	}
	s.store.keys = slices.SortedFunc(slices.Values(slices.Concat(s.keys, markers)), func(a, b *keyHistory) int { return strings.Compare(a.key, b.key) })
	return s, markers
}

func getLeafDirectory(key string) string { return key[:strings.LastIndexByte(key, '/')+1] }

// A job starts in each minute, and reads the marker of a dataset that is in use.
func TestCostOfMarkerOfABusyDataset(t *testing.T) {
	const pageCount = 100
	s, markers := newMarkerCostScript(t, fmt.Sprint("count=", pageCount*1000, ",fanout=1000"), func(string) string { return "d/" })
	s.runOpenLoop(1000, 30*time.Second, s.statUniformly)
	s.runOpenLoop(1000, time.Minute, s.statUniformly)
	for minute := range 3 {
		s.stat(markers[0])
		// A minute has two or three refreshes.
		cost, limit := s.runOpenLoop(1000, time.Minute, s.statUniformly), 3*pageCount*11/10
		if minute > 0 && cost.headCount+cost.listCount > limit {
			t.Errorf("%+v after a later read of the marker, expected at most %d requests", cost, limit)
		}
	}
	s.expectSyncCount(1)
}

func TestCostOfUnreadMarkersIsNothing(t *testing.T) {
	const pageCount, periodCount = 101, 4
	s, _ := newMarkerCostScript(t, "count=100000,fanout=100", getLeafDirectory)
	s.runOpenLoop(1000, 30*time.Second, s.statUniformly)
	cost := s.runOpenLoop(1000, periodCount*30*time.Second, s.statUniformly)
	if limit := pageCount * periodCount * 3 / 2; cost.headCount+cost.listCount > limit || s.branchCounts["marker_synced"] > 0 {
		t.Errorf("%+v and %d syncs, expected at most %d requests and no sync", cost, s.branchCounts["marker_synced"], limit)
	}
}

// Each walk starts after every view has expired.
func TestCostOfWalksWithAMarkerInEachDirectory(t *testing.T) {
	s, markers := newMarkerCostScript(t, "count=24000,fanout=24,files=40", getLeafDirectory)
	directories := planWalk("d/", s.keys, false)
	for _, limit := range []int{100, 60, 60} {
		s.list(newQuery("d/", "/"))
		firstIndex := s.startedCount
		cost := s.runClosedLoop(1, func() bool { return s.startedCount == firstIndex+len(directories) }, func(index int) operation {
			return s.newFirstPage(newQuery(directories[index-firstIndex], "/"))
		})
		if cost.headCount+cost.listCount > limit {
			t.Errorf("%+v with %d markers, expected at most %d requests", cost, len(markers), limit)
		}
		s.wait(5 * time.Minute)
	}
}

// Two passes over the pages are the minimum: one finds the markers, and the other follows their syncs.
func TestCostOfFirstRecursiveListingWithAMarkerInEachDirectory(t *testing.T) {
	const pageCount = 25
	s, _ := newMarkerCostScript(t, "count=24000,fanout=24,files=40", getLeafDirectory)
	s.list(newQuery("d/", ""))
	if requests := s.traffic.storeRequests; requests[storeHead]+requests[storeList] > 3*pageCount {
		t.Errorf("%d HEADs and %d LISTs, expected at most %d requests", requests[storeHead], requests[storeList], 3*pageCount)
	}
}

// Each marker sorts after its directory's files, so its sync revokes the end of the previous view, which has been listed twice.
func TestCostOfFirstListingOfPageSizedDirectoriesWithMarkers(t *testing.T) {
	const pageCount = 100
	s, _ := newMarkerCostScript(t, "count=100000,fanout=100,files=1000", getLeafDirectory)
	startedAt := s.now
	s.list(newQuery("d/", ""))
	if elapsed, limit := s.now-startedAt, pageCount*s.config.listLatency/2; elapsed >= limit {
		t.Errorf("%d LISTs took %v, expected under %v, half of the store's time", s.traffic.storeRequests[storeList], elapsed, limit)
	}
}

func TestCostOfListingsWithAMarkerInEachDirectory(t *testing.T) {
	s, markers := newMarkerCostScript(t, "count=50000,fanout=50", getLeafDirectory)
	listUniformly := func(int) operation {
		return s.newFirstPage(newQuery(getLeafDirectory(pick(s.random, markers...).key), "/"))
	}
	s.runOpenLoop(300, time.Minute, listUniformly)
	s.runOpenLoop(300, time.Minute, listUniformly)
	if cost := s.runOpenLoop(300, time.Minute, listUniformly); cost.getPerThousand() > 15 {
		t.Errorf("%+v in the third minute, expected at most 15 requests per 1,000", cost)
	}
}
