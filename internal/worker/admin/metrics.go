package admin

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/loxbridge/ringcache/internal/auth"
)

const servingHelp = "1 while the worker holds its leases and is not draining."

var nativeDurationMetric = prometheus.NewDesc("ringcache_native_call_duration_seconds",
	"Time from reading a native call to its result. The method Hit has the calls answered from memory.", []string{"method"}, nil)

// NewStartingCollector returns the metrics of a worker that does not have its parts yet.
func NewStartingCollector() prometheus.Collector {
	return prometheus.NewGauge(prometheus.GaugeOpts{Name: "ringcache_serving", Help: servingHelp})
}

// NewExpiryCollector returns the metric of a worker or gateway whose certificate expires at expiry.
func NewExpiryCollector(expiry time.Time) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ringcache_tls_certificate_expiry_timestamp_seconds", Help: "Unix time at which the certificate, or one in its chain, expires.",
	}, func() float64 { return float64(expiry.Unix()) })
}

// getKeysFailures returns the errors of the keys file, if keys has one.
func getKeysFailures(keys auth.KeySource) []string {
	if file, isFile := keys.(interface{ GetFailures() []string }); isFile {
		return file.GetFailures()
	}
	return nil
}

// NewKeysCollector returns the metric of a worker or gateway with keys.
func NewKeysCollector(keys auth.KeySource) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ringcache_keys_file_broken", Help: "1 while --keys-file has an error or is unreadable, which revokes the keys that are affected.",
	}, func() float64 {
		if len(getKeysFailures(keys)) > 0 {
			return 1
		}
		return 0
	})
}

// Describe implements prometheus.Collector.
func (w *Worker) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- nativeDurationMetric
	prometheus.DescribeByCollect(w, descriptions)
}

// Collect implements prometheus.Collector.
func (w *Worker) Collect(metrics chan<- prometheus.Metric) {
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	send := func(name, help string, kind prometheus.ValueType, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("ringcache_"+name, help, nil, labels), kind, value)
	}
	status, calls := w.getStatus(), w.Server.GetStats()
	serving := 0.0
	if status.State == StateServing {
		serving = 1
	}
	send("worker_info", "Always 1.", gauge, 1, prometheus.Labels{"id": w.ID, "zone": w.Zone, "version": w.Version})
	send("serving", servingHelp, gauge, serving, nil)
	if !w.CertificateExpiry.IsZero() {
		NewExpiryCollector(w.CertificateExpiry).Collect(metrics)
	}
	send("ring_members", "Members of the worker's epoch.", gauge, float64(status.MemberCount), nil)
	send("ring_suspects", "Members that do not answer this worker.", gauge, float64(len(status.Suspects)), nil)
	for lease, seconds := range map[string]float64{"store": status.StoreLeaseSeconds, "peer": status.PeerLeaseSeconds} {
		send("lease_remaining_seconds", "Time until a lease lapses.", gauge, seconds, prometheus.Labels{"lease": lease})
	}
	for method, count := range calls.Calls {
		labels := prometheus.Labels{"method": method}
		send("native_calls_total", "Native calls other than hits in memory.", counter, float64(count), labels)
		send("native_errors_total", "Native calls that returned an error.", counter, float64(calls.Errors[method]), labels)
	}
	for method, latencies := range calls.Latencies {
		metrics <- prometheus.MustNewConstHistogram(nativeDurationMetric, latencies.Count(), latencies.Total.Seconds(), latencies.GetCumulativeBuckets(), method)
	}
	send("native_hits_total", "Native calls answered from memory in the connection's read loop.", counter,
		float64(calls.InlineCalls), nil)
	send("native_shed_calls_total", "Native calls refused because of overload.", counter, float64(calls.ShedCalls), nil)
	send("native_failed_handshakes_total", "Native connections that did not authenticate.", counter,
		float64(calls.FailedHandshakes), nil)
	send("native_sent_bytes_total", "Bytes sent on native connections.", counter, float64(calls.SentBytes), nil)
	send("native_connections", "Open native and peer connections.", gauge, float64(calls.Connections), nil)
	send("native_active_calls", "Native calls in progress.", gauge, float64(calls.InFlight), nil)
}
