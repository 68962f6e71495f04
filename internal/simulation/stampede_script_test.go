package simulation

import (
	"testing"
	"time"
)

// The clients of a stampede outrun the store at first, and then move together at the speed of their processors.
func TestScriptSlowStampedeListsEachPageAboutOnce(t *testing.T) {
	const pageSize, pageCount, pageTime = 4, 1500, 120 * time.Millisecond
	// After 100 fast pages the read-ahead has listed everything, and that expires unread, once.
	for _, test := range []struct{ fastPageCount, maxListCount int }{{30, pageCount * 3 / 2}, {100, pageCount * 5 / 2}} {
		s := newPagedScript(t, pageSize)
		s.addObjects("d/", pageSize*pageCount)
		query := newQuery("d/", "")
		query.MaxKeys = pageSize
		for index, position := 0, newListingPosition(query); index == 0 || position.request.Token != ""; index++ {
			s.readPage(position)
			if position = s.readPage(position); index >= test.fastPageCount {
				s.wait(pageTime)
			}
		}
		if listCount := s.traffic.storeRequests[storeList]; listCount > test.maxListCount {
			t.Errorf("with %d fast pages, %d pages took %d LISTs, expected at most %d", test.fastPageCount, pageCount, listCount, test.maxListCount)
		}
	}
}

func TestScriptPeriodicListingStaysCached(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 5 * time.Second, 12 * time.Second} {
		s := newScript(t, 3)
		s.addObjects("d/", 3)
		for pass := 0; s.now < 3*time.Minute; pass++ {
			if elapsed := s.finish(s.start(s.newFirstPage(newQuery("d/", "")))); pass > 0 && elapsed > 10*time.Millisecond {
				t.Fatalf("at a period of %v, pass %d took %v, expected no wait for the store", period, pass, elapsed)
			}
			s.wait(period)
		}
	}
}
