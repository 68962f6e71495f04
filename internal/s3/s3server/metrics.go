package s3server

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/loxbridge/ringcache/internal/usage"
)

// statisticsShardCount keeps requests on different cores from writing to one cache line.
const statisticsShardCount = 32

// statusClasses are indexed by HTTP status / 100. Status 0 is a response that was dropped or cut.
var statusClasses = [...]string{"aborted", "1xx", "2xx", "3xx", "4xx", "5xx"}

type operationStatistics struct {
	receivedBytes, sentBytes atomic.Uint64
	statusCounts             [len(statusClasses)]atomic.Uint64
	latencies                usage.Histogram
}

type statistics [OperationCount]operationStatistics

func (s *statistics) record(c *call, duration time.Duration) {
	operation := &s[c.operation]
	operation.statusCounts[min(c.status/100, len(statusClasses)-1)].Add(1)
	operation.latencies.Record(duration, 1)
	if c.receivedSize > 0 {
		operation.receivedBytes.Add(uint64(c.receivedSize))
	}
	if c.sentSize > 0 {
		operation.sentBytes.Add(uint64(c.sentSize))
	}
}

// recordUsage counts c under its access key and its top-level prefix.
func (c *call) recordUsage(duration time.Duration) {
	request := usage.Request{
		Interface: "s3", Client: c.connectionInfo.host, KeyID: usage.UnauthenticatedName, Operation: c.operation.String(),
		Path: c.path, Status: c.status, Duration: duration,
	}
	if c.identity.Key != nil {
		request.KeyID = c.identity.Key.ID
	}
	switch isSuccess := c.status/100 == 2; {
	case c.operation == GetObject && (isSuccess || c.status == 0):
		request.SentBytes = c.sentSize
	case isSuccess && (c.operation == PutObject || c.operation == UploadPart):
		request.ReceivedBytes = c.receivedSize
	}
	c.server.config.Usage.Record(&request)
}

// GetLatencies returns the durations of the requests of the selected operations.
func (s *Server) GetLatencies(selected ...Operation) (latencies usage.Latencies) {
	for i := range s.shards {
		for _, operation := range selected {
			latencies.Add(s.shards[i][operation].latencies.GetLatencies())
		}
	}
	return latencies
}

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("ringcache_s3_"+name, help, labels, nil)
}

var (
	requestsMetric = describeMetric("requests_total", "S3 requests by operation and status class.", "operation", "status")
	durationMetric = describeMetric("request_duration_seconds",
		"Time from the request head to the end of the response.", "operation")
	receivedMetric    = describeMetric("received_bytes_total", "Declared sizes of request bodies.", "operation")
	sentMetric        = describeMetric("sent_bytes_total", "Bytes of response bodies.", "operation")
	connectionsMetric = describeMetric("connections", "Open client connections.")
	activeMetric      = describeMetric("active_requests", "S3 requests in progress.")
)

// Describe implements prometheus.Collector.
func (s *Server) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		requestsMetric, durationMetric, receivedMetric, sentMetric, connectionsMetric, activeMetric,
	} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector. It omits the operations that were never requested.
func (s *Server) Collect(metrics chan<- prometheus.Metric) {
	metrics <- prometheus.MustNewConstMetric(connectionsMetric, prometheus.GaugeValue, float64(s.http.ConnectionCount()))
	metrics <- prometheus.MustNewConstMetric(activeMetric, prometheus.GaugeValue, float64(s.activeCount.Load()))
	for operation := range OperationCount {
		s.collectOperation(metrics, operation)
	}
}

func (s *Server) collectOperation(metrics chan<- prometheus.Metric, operation Operation) {
	var receivedBytes, sentBytes uint64
	var statusCounts [len(statusClasses)]uint64
	for i := range s.shards {
		shard := &s.shards[i][operation]
		receivedBytes += shard.receivedBytes.Load()
		sentBytes += shard.sentBytes.Load()
		for class := range statusCounts {
			statusCounts[class] += shard.statusCounts[class].Load()
		}
	}
	latencies := s.GetLatencies(operation)
	if latencies.Count() == 0 {
		return
	}
	name := operation.String()
	metrics <- prometheus.MustNewConstHistogram(durationMetric, latencies.Count(), latencies.Total.Seconds(),
		latencies.GetCumulativeBuckets(), name)
	metrics <- prometheus.MustNewConstMetric(receivedMetric, prometheus.CounterValue, float64(receivedBytes), name)
	metrics <- prometheus.MustNewConstMetric(sentMetric, prometheus.CounterValue, float64(sentBytes), name)
	for class, count := range statusCounts {
		if count > 0 {
			metrics <- prometheus.MustNewConstMetric(requestsMetric, prometheus.CounterValue, float64(count), name,
				statusClasses[class])
		}
	}
}
