package simulation

import (
	"cmp"
	"fmt"
	"testing"
	"time"
)

// The clients of a stampede outrun the store at first, and then move together at the speed of their processors.
func TestScriptSlowStampedeListsEachPageAboutOnce(t *testing.T) {
	skipIfShort(t)
	const pageSize, pageCount, pageTime = 4, 1500, 120 * time.Millisecond
	// After 100 fast pages the read-ahead has listed everything, and that expires unread, once.
	for _, test := range []struct{ fastPageCount, maxListCount int }{{30, pageCount * 3 / 2}, {100, pageCount * 5 / 2}} {
		s := newPagedScript(t, pageSize)
		s.addObjects("d/", pageSize*pageCount)
		query := newQuery("d/", "")
		query.MaxKeys = pageSize
		for index, position := 0, newListingPosition(query); index == 0 || position.request.Token != ""; index++ {
			s.readPage(position)
			position = s.readPage(position)
			if index >= test.fastPageCount {
				s.wait(pageTime)
			}
		}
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

type stampedeResult struct {
	listCount                                         int
	fastestClientTime, slowestClientTime, longestWait time.Duration
}

func (c stampede) run(t *testing.T) (result stampedeResult) {
	const pageSize = 8
	s := newPagedScript(t, pageSize)
	names := make([]string, pageSize*c.pageCount)
	for index := range names {
		names[index] = fmt.Sprintf("d/%06d", index)
		if c.isHashed {
			names[index] = fmt.Sprintf("d/%016x", s.random.Uint64())
		}
	}
	s.addKeys(names...)
	s.putDirectly(s.store.getKeysUnder("d/")...)
	startedAt, runningCount := s.now, c.clientCount
	for client := range c.clientCount {
		pageTime := c.pageTime + (c.slowestPageTime-c.pageTime)*time.Duration(client)/time.Duration(c.clientCount-1)
		var readPage func(position listingPosition)
		readPage = func(position listingPosition) {
			o, sentAt := s.newPageRead(position), s.now
			(&router{s: s.simulation, ring: s.getRing()}).route(o, s.now+time.Minute, func(err error) {
				switch result.longestWait = max(result.longestWait, s.now-sentAt); {
				case err != nil:
					s.failf("a page of client %d failed: %v", client, err)
				case o.reply.next.request.Token == "":
					result.slowestClientTime = s.now - startedAt
					result.fastestClientTime = cmp.Or(result.fastestClientTime, result.slowestClientTime)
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
	result.listCount = s.traffic.storeRequests[storeList]
	t.Logf("%d LISTs, the clients took %v to %v, and the longest wait was %v", result.listCount, result.fastestClientTime, result.slowestClientTime, result.longestWait)
	return result
}

// The last clients are 30 s behind the first at the end, so a page is listed once for each group at most.
func TestScriptStampedeThatDriftsApartListsEachPageOncePerPeriod(t *testing.T) {
	skipIfShort(t)
	for _, isHashed := range []bool{false, true} {
		c := stampede{isHashed: isHashed, clientCount: 20, pageCount: 1500, pageTime: 100 * time.Millisecond, slowestPageTime: 120 * time.Millisecond}
		result := c.run(t)
		if result.listCount > c.pageCount*8/5 {
			t.Errorf("%+v took %d LISTs, expected at most 1.6 per page", c, result.listCount)
		}
		if limit := c.slowestPageTime * time.Duration(c.pageCount) * 11 / 10; result.slowestClientTime > limit || result.longestWait > time.Second {
			t.Errorf("%+v took %v with a wait of %v, expected at most %v and 1 s", c, result.slowestClientTime, result.longestWait, limit)
		}
	}
}

func TestScriptOneSlowClientDoesNotDelayAnother(t *testing.T) {
	c := stampede{clientCount: 2, pageCount: 600, pageTime: 100 * time.Millisecond, slowestPageTime: 200 * time.Millisecond}
	if result := c.run(t); result.fastestClientTime > 66*time.Second || result.longestWait > 1500*time.Millisecond {
		t.Errorf("%+v: the fast client took %v and the longest wait was %v, expected at most 66 s and 1.5 s", c, result.fastestClientTime, result.longestWait)
	}
}

func TestScriptClientsThatStayTogetherAreNotDelayed(t *testing.T) {
	c := stampede{clientCount: 12, pageCount: 600, pageTime: 100 * time.Millisecond, slowestPageTime: 100 * time.Millisecond}
	if result := c.run(t); result.longestWait > 1500*time.Millisecond {
		t.Errorf("%+v: the longest wait was %v, expected at most 1.5 s", c, result.longestWait)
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
