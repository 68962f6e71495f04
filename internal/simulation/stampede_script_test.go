package simulation

import (
	"fmt"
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
		t.Log(s.traffic.storeRequests[storeList])
		if listCount := s.traffic.storeRequests[storeList]; listCount > test.maxListCount {
			t.Errorf("with %d fast pages, %d pages took %d LISTs, expected at most %d", test.fastPageCount, pageCount, listCount, test.maxListCount)
		}
	}
}

// stampede is clients that list one cold directory to the end, each taking a random time for every page.
type stampede struct {
	isHashed               bool
	clientCount, pageCount int
	// A client's mean time per page is between pageTime and slowestPageTime.
	pageTime, slowestPageTime time.Duration
}

// run returns the number of LISTs, and the time at which each client finished, fastest client first.
func (c stampede) run(t *testing.T) (listCount int, finishedAt []time.Duration) {
	const pageSize = 8
	s := newPagedScript(t, pageSize)
	names := make([]string, pageSize*c.pageCount)
	for index := range names {
		if names[index] = fmt.Sprintf("d/%06d", index); c.isHashed {
			names[index] = fmt.Sprintf("d/%016x", s.random.Uint64())
		}
	}
	s.addKeys(names...)
	s.putDirectly(s.store.getKeysUnder("d/")...)
	startedAt, runningCount := s.now, c.clientCount
	finishedAt = make([]time.Duration, c.clientCount)
	for client := range c.clientCount {
		pageTime := c.pageTime + (c.slowestPageTime-c.pageTime)*time.Duration(client)/time.Duration(c.clientCount-1)
		var readPage func(position listingPosition)
		readPage = func(position listingPosition) {
			o := s.newPageRead(position)
			(&router{s: s.simulation, ring: s.getRing()}).route(o, s.now+time.Minute, func(err error) {
				switch {
				case err != nil:
					s.failf("a page of client %d failed: %v", client, err)
				case o.reply.next.request.Token == "":
					finishedAt[client] = s.now - startedAt
					runningCount--
				default:
					meanTime := pageTime * time.Duration(o.reply.page.Count) / pageSize
					s.schedule(nil, s.drawDuration(meanTime/2, meanTime*3/2), func() { readPage(o.reply.next) })
				}
			})
		}
		readPage(newListingPosition(newQuery("d/", "")))
	}
	for runningCount > 0 {
		s.wait(time.Second)
	}
	listCount = s.traffic.storeRequests[storeList]
	t.Logf("%+v: %d LISTs, %d refreshes, finished after %v to %v", c, listCount, s.branchCounts["view_refreshed"], finishedAt[0], finishedAt[c.clientCount-1])
	return listCount, finishedAt
}

func TestScriptStampedeListsEachPageAboutOnceAtAnySpeed(t *testing.T) {
	for _, isHashed := range []bool{false, true} {
		for _, pageTime := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
			c := stampede{isHashed: isHashed, clientCount: 20, pageCount: 1500, pageTime: pageTime, slowestPageTime: pageTime}
			if listCount, _ := c.run(t); listCount > c.pageCount*3/2 {
				t.Errorf("%+v took %d LISTs, expected at most 1.5 per page", c, listCount)
			}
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
