package trash

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

// The values of the label cause.
const (
	causeExpired = "expired"
	causePurged  = "purged"
)

type metrics struct {
	copies, removals                        *prometheus.CounterVec
	copiedBytes, failedCopies, failedSweeps prometheus.Counter
}

func newMetrics() metrics {
	options := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "ringcache_trash_" + name, Help: help}
	}
	m := metrics{
		copies:       prometheus.NewCounterVec(options("copies_total", "Versions copied to the trash."), []string{"reason"}),
		removals:     prometheus.NewCounterVec(options("removals_total", "Copies deleted from the trash."), []string{"cause"}),
		copiedBytes:  prometheus.NewCounter(options("copied_bytes_total", "Bytes copied to the trash.")),
		failedCopies: prometheus.NewCounter(options("failed_copies_total", "Copies that failed, and with them their mutations.")),
		failedSweeps: prometheus.NewCounter(options("failed_sweeps_total", "Failed searches of a shard for expired copies.")),
	}
	// An alert needs a series before its first increase.
	for _, reason := range []string{writethrough.ReasonDeleted, writethrough.ReasonOverwritten, object.RetainMissed.String()} {
		m.copies.WithLabelValues(reason)
	}
	for _, cause := range []string{causeExpired, causePurged} {
		m.removals.WithLabelValues(cause)
	}
	return m
}

// Describe implements prometheus.Collector.
func (t *Trash) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(t, descriptions)
}

// Collect implements prometheus.Collector.
func (t *Trash) Collect(output chan<- prometheus.Metric) {
	m := &t.metrics
	for _, collector := range []prometheus.Collector{m.copies, m.removals, m.copiedBytes, m.failedCopies, m.failedSweeps} {
		collector.Collect(output)
	}
}
