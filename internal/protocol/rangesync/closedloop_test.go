package rangesync

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/readahead"
)

// A probe that covers no sample leaves the pages per sample unbounded.
func TestGuessedKeysAreBoundedByTheBudget(t *testing.T) {
	const now, budget = 1, 100
	c := &coordinator{Syncer: &Syncer{timing: policy.NewTiming(30 * time.Second)}}
	c.latencyBoundCost.Add(1000, now, time.Second)
	c.foundPages.Add(1, now, time.Second)
	c.pageStride = readahead.NewStride([]string{"k/000000000", "k/123456789", "k/987654321"}, 100_000)
	parts := c.divideGap(gap{samples: []*sample{{key: "k/900000000", cost: 1}}}, "k/000000000", budget, now)
	if pageCount := float64(len(parts)) * policy.SubrangePages; pageCount < budget || pageCount > 2*budget {
		t.Errorf("divideGap returned split keys for %.0f pages, expected %d to %d", pageCount, budget, 2*budget)
	}
}
