package top

import (
	"math"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/usage"
	"github.com/loxbridge/ringcache/internal/worker/admin"
)

func TestReportSumsWorkersAndSkipsARestartedOne(t *testing.T) {
	newReading := func(uptimeSeconds int, latency time.Duration, byKey map[string]usage.Counts) *admin.Usage {
		var native usage.Histogram
		native.Record(latency, int64(uptimeSeconds))
		return &admin.Usage{Uptime: time.Duration(uptimeSeconds) * time.Second, ByKey: byKey, Native: native.GetLatencies()}
	}
	report := NewReport([]Worker{
		{
			ID:      "fast",
			Earlier: newReading(10, time.Millisecond, map[string]usage.Counts{"a": {usage.Requests: 50}, "idle": {usage.Requests: 999}}),
			Later:   newReading(12, time.Millisecond, map[string]usage.Counts{"a": {usage.Requests: 52}, "idle": {usage.Requests: 999}, "b": {usage.Requests: 200, usage.SentBytes: 800}}),
		},
		{
			ID: "slow", Earlier: newReading(1, time.Second, nil),
			Later: newReading(2, time.Second, map[string]usage.Counts{"b": {usage.StoreReads: 1000, usage.StoreWrites: 100, usage.StoreReadBytes: 100}}),
		},
		{ID: "restarted", Earlier: newReading(9, 0, nil), Later: newReading(1, 0, map[string]usage.Counts{"a": {usage.Requests: 1e6}})},
	}, Prices{Read: 0.4, Write: 5})
	if keys := report.Keys; len(keys) != 2 || keys[0].Name != "b" || keys[0].Requests != 100 || *keys[0].HitRate != 0.75 || keys[1].HitRate != nil {
		t.Errorf("the keys are %+v", keys)
	}
	if total := report.Total; total.Requests != 101 || math.Abs(total.CostPerDay-(34.56+43.2)) > 1e-9 {
		t.Errorf("the total is %+v", total)
	}
	if workers := report.Workers; !workers[0].IsMissing || workers[1].ID != "slow" || workers[2].ID != "fast" {
		t.Errorf("the workers are %+v", workers)
	}
}
