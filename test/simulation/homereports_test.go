package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/peer"
)

var reportWorkerCount = flag.Int("report-workers", 8, "the number of workers in the test of the homes' reports")

// As in `bench peak`, every worker shares each of a few directories for good, and each home has some of them.
func TestHomesSeldomAskLastingSharers(t *testing.T) {
	const period, measuredPeriodCount = 30 * time.Second, 8
	t.Parallel()
	s := startScript(t, 1, newProductionConfig(*reportWorkerCount))
	var keys []*keyHistory
	for directory := range *reportWorkerCount {
		for _, owner := range s.workers {
			keys = append(keys, s.addKeyOwnedBy(fmt.Sprintf("d%03d/", directory), owner))
		}
	}
	s.putDirectly(keys...)
	callCount := 0
	s.applyEffect(effectDrop, func(message *transit) bool {
		if e := message.envelope; e != nil && e.Method == "report" && e.Kind == peer.KindRequest {
			callCount++
		}
		return false
	})
	shareFor := func(periodCount int) {
		for range 2 * periodCount {
			startedAt := s.now
			var calls []*call
			for _, k := range keys {
				calls = append(calls, s.start(s.newStrictStat(k)))
			}
			s.finish(calls...)
			s.wait(period/2 - (s.now - startedAt))
		}
	}
	shareFor(8)
	callCount = 0
	shareFor(measuredPeriodCount)
	callsPerPeriod := float64(callCount) / float64(len(keys)*measuredPeriodCount)
	t.Logf("%.2f calls per sharer of a directory and period, and %.1f messages per worker and second", callsPerPeriod,
		2*float64(callCount)/float64(len(s.workers))/(measuredPeriodCount*period).Seconds())
	if callsPerPeriod > 0.3 {
		t.Error("expected at most 0.3 calls per sharer and period")
	}
	s.waitUntil("the homes have forgotten every sharer", 15*period, func() bool {
		for _, w := range s.workers {
			if w.process.node.Coherence.GetStats().DirectoryCount > 0 {
				return false
			}
		}
		return true
	})
}

// The last request falls into each phase of the longest interval between a home's questions.
func TestScriptLastingSharersAreForgottenBeforeTheClusterIsIdle(t *testing.T) {
	const period = 30 * time.Second
	t.Parallel()
	for periodCount := 8; periodCount < 16; periodCount++ {
		s := startScript(t, 1, newProductionConfig(8))
		var keys []*keyHistory
		for _, owner := range s.workers {
			keys = append(keys, s.addKeyOwnedBy("d/", owner))
		}
		s.putDirectly(keys...)
		for range 2 * periodCount {
			s.wait(period / 2)
			for _, k := range keys {
				s.finish(s.start(s.newStrictStat(k)))
			}
		}
		s.wait(idlePeriodCount * period)
		for _, w := range s.workers {
			if count := w.process.node.Coherence.GetStats().DirectoryCount; count > 0 {
				t.Errorf("after %d periods of requests and %d without, %s has %d directories, expected 0", periodCount, idlePeriodCount, w.id, count)
			}
		}
	}
}
