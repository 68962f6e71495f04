package datapath

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// source is where the bytes of a block read came from.
type source int

const (
	sourceMemory source = iota
	sourceDisk
	sourcePeer
	sourceStore
	sourceCount
)

type counters struct {
	// reads is striped, so that cores do not contend for one cache line.
	reads [32][sourceCount]struct{ readCount, byteCount atomic.Int64 }

	fetchedBytes, versionChangeCount, restartCount, sentBlockCount atomic.Int64
}

func (c *counters) countRead(from source, byteCount int) {
	stripe := &c.reads[rand.Uint32()%uint32(len(c.reads))][from]
	stripe.readCount.Add(1)
	stripe.byteCount.Add(int64(byteCount))
}

// SourceStats counts the block reads that one source answered.
type SourceStats struct {
	ReadCount int64 `json:"read_count"`
	ByteCount int64 `json:"byte_count"`
}

// Stats has the counts since the worker started, and the state of its cache.
type Stats struct {
	FromMemory SourceStats `json:"from_memory"`
	FromDisk   SourceStats `json:"from_disk"`
	FromPeer   SourceStats `json:"from_peer"`
	FromStore  SourceStats `json:"from_store"`

	FetchedBytes int64 `json:"fetched_bytes"`
	// WastedBlockCount counts blocks that were fetched ahead, evicted unread and then needed.
	WastedBlockCount   int64 `json:"wasted_block_count"`
	VersionChangeCount int64 `json:"version_change_count"`
	RestartCount       int64 `json:"restart_count"`
	SentBlockCount     int64 `json:"sent_block_count"`

	Cache blockcache.Stats `json:"cache"`
}

// GetStats returns the current counts.
func (s *Service) GetStats() Stats {
	var totals [sourceCount]SourceStats
	for i := range s.counters.reads {
		for from := range totals {
			totals[from].ReadCount += s.counters.reads[i][from].readCount.Load()
			totals[from].ByteCount += s.counters.reads[i][from].byteCount.Load()
		}
	}
	return Stats{
		FromMemory: totals[sourceMemory], FromDisk: totals[sourceDisk], FromPeer: totals[sourcePeer],
		FromStore:        totals[sourceStore],
		WastedBlockCount: s.speculation.wastedCount.Load(), FetchedBytes: s.counters.fetchedBytes.Load(),
		VersionChangeCount: s.counters.versionChangeCount.Load(),
		RestartCount:       s.counters.restartCount.Load(), SentBlockCount: s.counters.sentBlockCount.Load(),
		Cache: s.cache.GetStats(),
	}
}

// Describe implements prometheus.Collector.
func (s *Service) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(s, descriptions)
}

// Collect implements prometheus.Collector.
func (s *Service) Collect(metrics chan<- prometheus.Metric) {
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	send := func(name, help string, kind prometheus.ValueType, value int64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("ringcache_"+name, help, nil, labels), kind, float64(value))
	}
	stats := s.GetStats()
	for name, from := range map[string]SourceStats{
		"memory": stats.FromMemory, "disk": stats.FromDisk, "peer": stats.FromPeer, "store": stats.FromStore,
	} {
		labels := prometheus.Labels{"source": name}
		send("block_reads_total", "Block reads, by where the bytes came from.", counter, from.ReadCount, labels)
		send("block_read_bytes_total", "Bytes of block reads, by where they came from.", counter, from.ByteCount, labels)
	}
	for name, tier := range map[string]blockcache.TierStats{"memory": stats.Cache.Memory, "disk": stats.Cache.Disk} {
		labels := prometheus.Labels{"tier": name}
		send("cache_used_bytes", "Bytes that a tier takes.", gauge, tier.UsedBytes, labels)
		send("cache_limit_bytes", "Current limit of a tier.", gauge, tier.LimitBytes, labels)
		send("cache_pinned_bytes", "Bytes that are exempt from eviction.", gauge, tier.PinnedBytes, labels)
		send("cache_blocks", "Blocks in a tier.", gauge, tier.BlockCount, labels)
		send("cache_evictions_total", "Blocks evicted to make room.", counter, tier.EvictionCount, labels)
		send("cache_rejections_total", "Blocks that the admission policy rejected.", counter, tier.RejectionCount, labels)
	}
	send("cache_disk_errors_total", "Failed or damaged reads and writes of the disk tier.", counter,
		stats.Cache.DiskErrorCount, nil)
	send("block_fetched_bytes_total", "Bytes of blocks fetched from the store.", counter, stats.FetchedBytes, nil)
	send("block_wasted_fetches_total", "Blocks fetched ahead, evicted unread and then needed.", counter,
		stats.WastedBlockCount, nil)
	send("block_version_changes_total", "Fetches that found another version in the store.", counter,
		stats.VersionChangeCount, nil)
	send("read_restarts_total", "Stats and reads restarted on a new version.", counter, stats.RestartCount, nil)
	send("block_copies_sent_total", "Blocks sent to their owner or next owner.", counter, stats.SentBlockCount, nil)
}
