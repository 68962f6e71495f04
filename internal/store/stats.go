package store

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/usage"
)

type operation int

const (
	operationHead operation = iota
	operationGet
	operationList
	operationPut
	operationCopy
	operationDelete
	operationCreateUpload
	operationUploadPart
	operationUploadPartCopy
	operationCompleteUpload
	operationAbortUpload
	operationListUploads
	operationListParts
	operationListBuckets
	operationHeadBucket
	operationCreateBucket
	operationDeleteBucket
	operationListTags
	operationListAnnotations
	operationGetVersioning
	operationGetLockConfiguration
	operationGetRetention
	operationGetLegalHold
	operationGetAttributes
	operationListVersions
)

var operationNames = [...]string{
	"HeadObject", "GetObject", "ListObjectsV2", "PutObject", "CopyObject", "DeleteObject", "CreateMultipartUpload",
	"UploadPart", "UploadPartCopy", "CompleteMultipartUpload", "AbortMultipartUpload", "ListMultipartUploads",
	"ListParts", "ListBuckets", "HeadBucket", "CreateBucket", "DeleteBucket", "GetObjectTagging",
	"ListObjectAnnotations", "GetBucketVersioning", "GetObjectLockConfiguration", "GetObjectRetention", "GetObjectLegalHold",
	"GetObjectAttributes", "ListObjectVersions",
}

// getKind returns the kind of the operation, if its body is small. Operations of unpredictable duration are transfers.
func (op operation) getKind() scheduler.Kind {
	switch op {
	case operationHead, operationHeadBucket, operationListTags, operationListAnnotations, operationGetVersioning,
		operationGetLockConfiguration, operationGetRetention, operationGetLegalHold, operationGetAttributes:
		return scheduler.KindHead
	case operationGet:
		return scheduler.KindGet
	case operationList:
		return scheduler.KindList
	case operationPut, operationDelete, operationCreateUpload, operationAbortUpload:
		return scheduler.KindWrite
	}
	return scheduler.KindTransfer
}

func (op operation) getPriceClass() usage.Counter {
	switch kind := op.getKind(); {
	case op == operationDelete, op == operationAbortUpload, op == operationDeleteBucket:
		return usage.StoreDeletes
	case kind == scheduler.KindHead, kind == scheduler.KindGet:
		return usage.StoreReads
	}
	return usage.StoreWrites
}

type counters struct {
	latencies                                           [len(operationNames)]usage.Histogram
	requests                                            [len(operationNames)]atomic.Int64
	throttled, failed, retried, readBytes, writtenBytes atomic.Int64
	connectivity                                        connectivity
}

// Stats holds the counts since New. Every attempt is a request.
type Stats struct {
	// Requests is keyed by S3 operation name.
	Requests  map[string]int64 `json:"requests"`
	Throttled int64            `json:"throttled"`
	// Failed counts transport errors, timeouts, malformed responses and server errors other than throttling.
	Failed       int64 `json:"failed"`
	Retried      int64 `json:"retried"`
	ReadBytes    int64 `json:"read_bytes"`
	WrittenBytes int64 `json:"written_bytes"`
	// Queued is the number of requests that now wait in the scheduler.
	Queued int64 `json:"queued"`
}

// Stats returns the current counts.
func (c *Client) Stats() Stats {
	stats := Stats{
		Requests: map[string]int64{}, Throttled: c.counters.throttled.Load(), Failed: c.counters.failed.Load(),
		Retried: c.counters.retried.Load(), ReadBytes: c.counters.readBytes.Load(),
		WrittenBytes: c.counters.writtenBytes.Load(),
		Queued:       int64(c.scheduler.GetStats().QueuedCount),
	}
	for op, name := range operationNames {
		stats.Requests[name] = c.counters.requests[op].Load()
	}
	return stats
}

// GetReadLatencies returns the times to the responses of HEAD and GET requests.
func (c *Client) GetReadLatencies() usage.Latencies {
	latencies := c.counters.latencies[operationHead].GetLatencies()
	latencies.Add(c.counters.latencies[operationGet].GetLatencies())
	return latencies
}

var (
	durationMetric = prometheus.NewDesc("ringcache_store_request_duration_seconds",
		"Time from sending a store request to its response, without the body of a GET.", []string{"operation"}, nil)
	requestsMetric = prometheus.NewDesc("ringcache_store_requests_total", "Requests sent to the store.",
		[]string{"operation"}, nil)
	throttledMetric = prometheus.NewDesc("ringcache_store_throttled_total", "Requests that the store throttled.", nil, nil)
	failedMetric    = prometheus.NewDesc("ringcache_store_failed_total",
		"Store requests that ended in a transport error, timeout or server error.", nil, nil)
	retriedMetric = prometheus.NewDesc("ringcache_store_retries_total", "Store reads that were sent again.", nil, nil)
	bytesMetric   = prometheus.NewDesc("ringcache_store_bytes_total",
		"Object bytes transferred to and from the store.", []string{"direction"}, nil)
	queuedMetric = prometheus.NewDesc("ringcache_store_queued_requests",
		"Requests that wait for the store's capacity.", nil, nil)
	shedMetric = prometheus.NewDesc("ringcache_store_shed_total",
		"Requests refused after too long a wait, or from a full queue.", nil, nil)
	activeMetric = prometheus.NewDesc("ringcache_store_active_connections",
		"Store connections that carry a request.", nil, nil)
	limitMetric = prometheus.NewDesc("ringcache_store_connection_limit",
		"The learned limit on active store connections.", nil, nil)
	windowMetric = prometheus.NewDesc("ringcache_store_request_window",
		"The learned limit on requests that await a response.", nil, nil)
)

// Describe implements prometheus.Collector.
func (c *Client) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- durationMetric
	prometheus.DescribeByCollect(c, descriptions)
}

// Collect implements prometheus.Collector.
func (c *Client) Collect(metrics chan<- prometheus.Metric) {
	emitCounter := func(description *prometheus.Desc, value int64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), labels...)
	}
	stats := c.Stats()
	for name, count := range stats.Requests {
		emitCounter(requestsMetric, count, name)
	}
	for op, name := range operationNames {
		if latencies := c.counters.latencies[op].GetLatencies(); latencies.Count() > 0 {
			metrics <- prometheus.MustNewConstHistogram(durationMetric, latencies.Count(), latencies.Total.Seconds(), latencies.GetCumulativeBuckets(), name)
		}
	}
	emitCounter(throttledMetric, stats.Throttled)
	emitCounter(failedMetric, stats.Failed)
	emitCounter(retriedMetric, stats.Retried)
	emitCounter(bytesMetric, stats.ReadBytes, "read")
	emitCounter(bytesMetric, stats.WrittenBytes, "written")
	scheduled := c.scheduler.GetStats()
	emitCounter(shedMetric, scheduled.ShedCount)
	for description, value := range map[*prometheus.Desc]int{
		queuedMetric: scheduled.QueuedCount, activeMetric: scheduled.ConnectionCount,
		limitMetric: scheduled.ConnectionLimit, windowMetric: scheduled.Window,
	} {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value))
	}
}
