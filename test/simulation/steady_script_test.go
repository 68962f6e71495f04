package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestScriptListedFileIsReadAsItsViewExpires(t *testing.T) {
	s := newViewScript(t)
	s.stat(s.addKeyOwnedBy("other", s.owner))
	s.wait(time.Second)
	s.putDirectly(s.k)
	s.list(s.query)
	s.wait(28 * time.Second)
	s.stat(s.k)
	s.wait(time.Minute)
}

func TestSteadyColdPagesOfLargeRingNeedFewMessages(t *testing.T) {
	t.Parallel()
	const workerCount, pagesPerSecond, rampPageCount, measuredPageCount = 96, 40, 160, 80
	s, directoryCount := newScript(t, workerCount), 0
	listNewDirectories := func(count int) {
		var calls []*call
		for range count {
			directoryCount++
			calls = append(calls, s.start(s.newPageRead(newListingPosition(newQuery(fmt.Sprintf("d%d/", directoryCount), "")))))
			s.wait(time.Second / pagesPerSecond)
		}
		s.finish(calls...)
	}
	listNewDirectories(rampPageCount)
	c := s.measure(func() { listNewDirectories(measuredPageCount) })
	if perWorker := float64(c.peerCount) / measuredPageCount / workerCount; perWorker > 2.4 {
		t.Errorf("a cold page takes %.2f peer messages per worker, expected at most 2.4", perWorker)
	}
}
