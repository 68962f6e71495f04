package admission

import "github.com/prometheus/client_golang/prometheus"

var (
	limitDescription   = prometheus.NewDesc("ringcache_admission_limit", "Limit on running calls in the latest overload.", nil, nil)
	runningDescription = prometheus.NewDesc("ringcache_admission_running_calls", "Calls that count toward the limit.", nil, nil)
	waitingDescription = prometheus.NewDesc("ringcache_admission_waiting_calls", "Calls that wait to be started.", nil, nil)
	refusedDescription = prometheus.NewDesc("ringcache_admission_refused_total", "Calls refused before they started.", nil, nil)
)

// Describe implements prometheus.Collector.
func (c *Controller) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

// Collect implements prometheus.Collector.
func (c *Controller) Collect(metrics chan<- prometheus.Metric) {
	c.mutex.Lock()
	limit, runningCount, waitingCount, refusedCount := int(c.limit.slotCount), c.root.runningCount, c.getWaitingCount(), c.refusedCount
	c.mutex.Unlock()
	metrics <- prometheus.MustNewConstMetric(limitDescription, prometheus.GaugeValue, float64(limit))
	metrics <- prometheus.MustNewConstMetric(runningDescription, prometheus.GaugeValue, float64(runningCount))
	metrics <- prometheus.MustNewConstMetric(waitingDescription, prometheus.GaugeValue, float64(waitingCount))
	metrics <- prometheus.MustNewConstMetric(refusedDescription, prometheus.CounterValue, float64(refusedCount))
}
