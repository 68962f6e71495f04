package admin

import (
	"context"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
	"github.com/loxbridge/ringcache/internal/usage"
)

const usageCall = "usage"

// Usage has the counts of one worker since its start. Names are valid UTF-8.
type Usage struct {
	Uptime          time.Duration
	ByKey, ByPrefix map[string]usage.Counts
	// The latencies are those of stats and reads.
	Native, S3, Store usage.Latencies
}

// GetUsage asks a worker for its usage. Unless the key may read every bucket, other keys and the prefixes that it may not
// read are part of usage.OtherName.
func GetUsage(ctx context.Context, worker *native.Remote) (Usage, error) {
	return native.CallMethod[Usage](ctx, worker, usageCall, struct{}{})
}

func (w *Worker) getUsage(_ context.Context, caller *auth.Key, _ struct{}) (Usage, error) {
	byKey, byPrefix := w.Usage.GetCounts()
	seesAll := caller.Allows(auth.Read, "")
	result := Usage{
		Uptime:   time.Since(w.StartedAt),
		ByKey:    labelCounts(byKey, func(name string) bool { return seesAll || name == caller.ID }),
		ByPrefix: labelCounts(byPrefix, func(name string) bool { return caller.Allows(auth.Read, object.Path(name)) }),
		S3:       w.S3.GetLatencies(s3server.HeadObject, s3server.GetObject), Store: w.Store.GetReadLatencies(),
	}
	latencies := w.Server.GetStats().Latencies
	for _, method := range []string{native.HitMethodName, "Stat", "Read", "ReadBlock", "ReadCopy"} {
		result.Native.Add(latencies[method])
	}
	return result, nil
}

// labelCounts quotes the names that are not UTF-8, and adds those that are not visible to usage.OtherName.
func labelCounts(byName map[string]usage.Counts, isVisible func(name string) bool) map[string]usage.Counts {
	byLabel := make(map[string]usage.Counts, len(byName))
	for name, counts := range byName {
		if !isVisible(name) {
			name = usage.OtherName
		} else if !utf8.ValidString(name) {
			name = strconv.Quote(name)
		}
		byLabel[name] = counts.Add(byLabel[name])
	}
	return byLabel
}

// usageMetrics describes each counter. Its name follows "key_" or "prefix_".
var usageMetrics = [usage.CounterCount]struct {
	name, help string
	labels     prometheus.Labels
}{
	usage.Requests:       {"requests_total", "Client requests, where they enter the cluster. A native read takes one for each block.", nil},
	usage.SentBytes:      {"sent_bytes_total", "Object bytes that clients have read.", nil},
	usage.ReceivedBytes:  {"received_bytes_total", "Object bytes that clients have written.", nil},
	usage.Errors:         {"errors_total", "Client requests that were denied, throttled or cut, or had a server error.", nil},
	usage.StoreReads:     {"store_requests_total", storeRequestsHelp, prometheus.Labels{"class": "read"}},
	usage.StoreWrites:    {"store_requests_total", storeRequestsHelp, prometheus.Labels{"class": "write"}},
	usage.StoreDeletes:   {"store_requests_total", storeRequestsHelp, prometheus.Labels{"class": "delete"}},
	usage.StoreReadBytes: {"store_read_bytes_total", "Object bytes read from the store.", nil},
}

const storeRequestsHelp = "Requests sent to the store, by price class. A LIST is a write."

type usageCollector struct {
	meter     *usage.Meter
	namespace string
}

// NewUsageCollector returns the metrics of meter, with names that start with namespace.
func NewUsageCollector(meter *usage.Meter, namespace string) prometheus.Collector {
	return usageCollector{meter, namespace}
}

// Describe implements prometheus.Collector. It sends nothing, since the metrics appear with the first request.
func (usageCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c usageCollector) Collect(metrics chan<- prometheus.Metric) {
	sendAll := func(subsystem, labelName string, byName map[string]usage.Counts) {
		byLabel := labelCounts(byName, func(string) bool { return true })
		for counter, metric := range usageMetrics {
			description := prometheus.NewDesc(c.namespace+"_"+subsystem+"_"+metric.name, metric.help, []string{labelName}, metric.labels)
			for label, counts := range byLabel {
				metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counts[counter]), label)
			}
		}
	}
	byKey, byPrefix := c.meter.GetCounts()
	sendAll("key", "access_key", byKey)
	sendAll("prefix", "prefix", byPrefix)
	description := prometheus.NewDesc(c.namespace+"_access_log_dropped_lines_total", "Requests that the access log lacks, because its disk was slow or failed.", nil, nil)
	metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(c.meter.CountDroppedLogLines()))
}
