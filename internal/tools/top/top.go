// Package top computes a cluster's rates from two readings of each worker's usage.
package top

import (
	"cmp"
	"maps"
	"slices"

	"github.com/loxbridge/ringcache/internal/usage"
	"github.com/loxbridge/ringcache/internal/worker/admin"
)

// Prices are those of a million store requests.
type Prices struct{ Read, Write float64 }

// Worker has two readings of one worker. A reading that has failed is nil.
type Worker struct {
	ID, Address, Zone string
	Earlier, Later    *admin.Usage
}

// Rates describes an access key, a prefix or the cluster.
type Rates struct {
	Name          string  `json:"name,omitempty"`
	Requests      float64 `json:"requests_per_second"`
	Errors        float64 `json:"errors_per_second"`
	SentBytes     float64 `json:"sent_bytes_per_second"`
	ReceivedBytes float64 `json:"received_bytes_per_second"`
	StoreRequests float64 `json:"store_requests_per_second"`
	// HitRate is the share of SentBytes that the store did not have to send. It is nil if nothing was read.
	HitRate    *float64 `json:"hit_rate"`
	CostPerDay float64  `json:"store_cost_per_day"`
}

// WorkerRates describes one worker. Its latencies are those of stats and reads.
type WorkerRates struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	// IsMissing means that the worker has not answered both times, or has restarted. The report then lacks its requests.
	IsMissing bool    `json:"missing,omitempty"`
	Requests  float64 `json:"requests_per_second"`
	NativeP99 float64 `json:"native_p99_seconds"`
	S3P99     float64 `json:"s3_p99_seconds"`
	StoreP99  float64 `json:"store_p99_seconds"`
}

// Report has the busiest keys and prefixes first, and the slowest workers.
type Report struct {
	Total    Rates         `json:"total"`
	Keys     []Rates       `json:"keys"`
	Prefixes []Rates       `json:"prefixes"`
	Workers  []WorkerRates `json:"workers"`
}

// counterRates has the increase per second of each usage.Counter.
type counterRates [usage.CounterCount]float64

// NewReport sums the rates of workers.
func NewReport(workers []Worker, prices Prices) (report Report) {
	var total counterRates
	byKey, byPrefix := map[string]counterRates{}, map[string]counterRates{}
	for _, worker := range workers {
		earlier, later := worker.Earlier, worker.Later
		rates := WorkerRates{ID: worker.ID, Address: worker.Address, Zone: worker.Zone}
		if rates.IsMissing = earlier == nil || later == nil || later.Uptime <= earlier.Uptime; !rates.IsMissing {
			seconds := (later.Uptime - earlier.Uptime).Seconds()
			addRates(byPrefix, earlier.ByPrefix, later.ByPrefix, seconds)
			sum := addRates(byKey, earlier.ByKey, later.ByKey, seconds)
			total, rates.Requests = total.add(sum), sum[usage.Requests]
			rates.NativeP99, rates.S3P99 = getP99(earlier.Native, later.Native), getP99(earlier.S3, later.S3)
			rates.StoreP99 = getP99(earlier.Store, later.Store)
		}
		report.Workers = append(report.Workers, rates)
	}
	// An S3 request also waits for other workers, so the native latency says more about the worker itself.
	slices.SortStableFunc(report.Workers, func(a, b WorkerRates) int {
		return cmp.Or(compareFlags(b.IsMissing, a.IsMissing), cmp.Compare(b.NativeP99, a.NativeP99), cmp.Compare(b.S3P99, a.S3P99))
	})
	report.Total, report.Keys, report.Prefixes = total.describe("", prices), sortRates(byKey, prices), sortRates(byPrefix, prices)
	return report
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func getP99(earlier, later usage.Latencies) float64 {
	return later.Subtract(earlier).EstimateQuantile(0.99).Seconds()
}

// addRates adds the rate of each name that has had requests to byName, and returns their sum.
func addRates(byName map[string]counterRates, earlier, later map[string]usage.Counts, seconds float64) (sum counterRates) {
	for name, counts := range later {
		var rates counterRates
		for counter, count := range counts {
			rates[counter] = float64(max(count-earlier[name][counter], 0)) / seconds // A count falls when a row is replaced.
		}
		if rates != (counterRates{}) {
			byName[name], sum = byName[name].add(rates), sum.add(rates)
		}
	}
	return sum
}

func (r counterRates) add(other counterRates) counterRates {
	for counter, rate := range other {
		r[counter] += rate
	}
	return r
}

func (r counterRates) describe(name string, prices Prices) Rates {
	const secondsPerDay, requestsPerPrice = 86400, 1e6
	rates := Rates{
		Name: name, Requests: r[usage.Requests], Errors: r[usage.Errors], SentBytes: r[usage.SentBytes], ReceivedBytes: r[usage.ReceivedBytes],
		StoreRequests: r[usage.StoreReads] + r[usage.StoreWrites] + r[usage.StoreDeletes],
		CostPerDay:    (r[usage.StoreReads]*prices.Read + r[usage.StoreWrites]*prices.Write) * secondsPerDay / requestsPerPrice,
	}
	if rates.SentBytes > 0 {
		rates.HitRate = new(max(1-r[usage.StoreReadBytes]/rates.SentBytes, 0))
	}
	return rates
}

func sortRates(byName map[string]counterRates, prices Prices) []Rates {
	sorted := make([]Rates, 0, len(byName))
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		sorted = append(sorted, byName[name].describe(name, prices))
	}
	slices.SortStableFunc(sorted, func(a, b Rates) int { return cmp.Compare(b.Requests+b.StoreRequests, a.Requests+a.StoreRequests) })
	return sorted
}
