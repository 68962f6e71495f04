package meter

import (
	"encoding/json"
	"maps"
	"math/bits"
	"runtime"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// A sample keeps at most maxRecordedPages pages, and its JSON form maxEncodedPages.
const maxRecordedPages, maxEncodedPages = 8192, 512

// PageSample is a systematic sample of the store pages that an interval has used. A page is object.StorePageSize
// consecutive keys. Generators sample the same pages, so their samples can be merged.
type PageSample struct {
	// Pages holds the pages whose number is a multiple of 2 to the power of Shift.
	Pages            map[uint64]*PageUse `json:"pages"`
	Shift            int                 `json:"shift"`
	Seconds          float64             `json:"seconds"`
	StalenessSeconds float64             `json:"staleness_seconds"`
}

// PageUse describes the requests for one page.
type PageUse struct {
	// Seconds has one bit for each second of the interval, which is set if a request started in it.
	Seconds []byte `json:"seconds,omitempty"`
	// Keys has the bit of each key that was looked up, modulo 64, so it bounds their number from below.
	Keys    uint64 `json:"keys,omitempty"`
	Lookups int64  `json:"lookups,omitempty"`
	// IsWarm means that the page was also used before the interval.
	IsWarm   bool `json:"warm,omitempty"`
	IsListed bool `json:"listed,omitempty"`
}

// getPage returns the record of a page, or nil if the page is outside the sample.
func (d *PageSample) getPage(page uint64) *PageUse {
	if bits.TrailingZeros64(page) < d.Shift {
		return nil
	}
	use := d.Pages[page]
	if use == nil {
		if d.Pages == nil {
			d.Pages = map[uint64]*PageUse{}
		}
		use = new(PageUse)
		d.Pages[page] = use
		d.limitPages(maxRecordedPages)
	}
	return use
}

func (d *PageSample) raiseShift(shift int) {
	d.Shift = max(d.Shift, shift)
	maps.DeleteFunc(d.Pages, func(page uint64, _ *PageUse) bool { return bits.TrailingZeros64(page) < d.Shift })
}

func (d *PageSample) limitPages(pageCount int) {
	for len(d.Pages) > pageCount {
		d.raiseShift(d.Shift + 1)
	}
}

func (u *PageUse) addSeconds(index int, mask byte) {
	for len(u.Seconds) <= index {
		u.Seconds = append(u.Seconds, 0)
	}
	u.Seconds[index] |= mask
}

func (d *PageSample) merge(other PageSample) {
	d.Seconds, d.StalenessSeconds = max(d.Seconds, other.Seconds), max(d.StalenessSeconds, other.StalenessSeconds)
	d.raiseShift(other.Shift)
	for page, source := range other.Pages {
		use := d.getPage(page)
		if use == nil || source == nil {
			continue
		}
		use.Keys, use.Lookups = use.Keys|source.Keys, use.Lookups+source.Lookups
		use.IsWarm, use.IsListed = use.IsWarm || source.IsWarm, use.IsListed || source.IsListed
		for index, mask := range source.Seconds {
			use.addSeconds(index, mask)
		}
	}
}

// MarshalJSON implements json.Marshaler.
func (d PageSample) MarshalJSON() ([]byte, error) {
	type fields PageSample
	d.Pages = maps.Clone(d.Pages)
	d.limitPages(maxEncodedPages)
	return json.Marshal(fields(d))
}

// countFetches returns how often a page is fetched by a cache that waits until a request finds it expired. A fetch
// counts only for the part of its life that lies in the interval, unless it is the first of a cold page.
func (d *PageSample) countFetches(use *PageUse) (count float64) {
	expiresAt := 0.0
	for second := range 8 * len(use.Seconds) {
		now := float64(second)
		if use.Seconds[second/8]&(1<<(second%8)) == 0 || now < expiresAt {
			continue
		}
		if count == 0 && !use.IsWarm {
			count = 1
		} else {
			count += min(1, Divide(max(d.Seconds-now, 0), d.StalenessSeconds))
		}
		expiresAt = now + d.StalenessSeconds
	}
	return count
}

// computeFloor returns the least cost of answering the lookups and listings within the staleness bound.
func (d *PageSample) computeFloor() (floor Cost, listCount float64) {
	weight := float64(uint64(1) << uint(d.Shift))
	for _, use := range d.Pages {
		fetchCount, keyCount := d.countFetches(use), bits.OnesCount64(use.Keys)
		cost := newNetCost(weight*fetchCount, listPrice)
		headCount := min(float64(use.Lookups), fetchCount*float64(keyCount))
		if !use.IsListed {
			cost.Dollars = min(cost.Dollars, weight*headCount*readPrice)
		}
		if use.IsListed || headCount > fetchCount {
			listCount += cost.Requests
		}
		floor = floor.add(cost)
	}
	return floor, listCount
}

// PageSampler accumulates the PageSample of successive intervals. It is safe for concurrent use. Times are those of any
// one monotonic clock.
type PageSampler struct{ shards []samplerShard }

type samplerShard struct {
	mu        sync.Mutex
	startedAt time.Duration
	sample    PageSample
	_         [64]byte // keeps the next shard's mutex off this cache line
}

// NewPageSampler returns a sampler whose first interval starts at time 0.
func NewPageSampler() *PageSampler {
	return &PageSampler{make([]samplerShard, runtime.GOMAXPROCS(0))}
}

// Record adds the keys of an outcome. callerIndex spreads the callers over locks.
func (r *PageSampler) Record(callerIndex int, outcome *Outcome, startedAt time.Duration) {
	if outcome.KeyNumber == 0 || outcome.Err != nil {
		return
	}
	shard := &r.shards[callerIndex%len(r.shards)]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	second := int(max(startedAt-shard.startedAt, 0) / time.Second)
	lastKeyNumber := outcome.KeyNumber + uint64(max(outcome.EntryCount-1, 0))
	for page := outcome.KeyNumber / object.StorePageSize; page <= lastKeyNumber/object.StorePageSize; page++ {
		switch use := shard.sample.getPage(page); {
		case use == nil, outcome.Operation == ReadFirst: // The GET of a first read also returns the version.
		case outcome.EntryCount > 0:
			use.addSeconds(second/8, 1<<(second%8))
			use.IsListed = true
		default:
			use.addSeconds(second/8, 1<<(second%8))
			use.Keys, use.Lookups = use.Keys|1<<(outcome.KeyNumber%64), use.Lookups+1
		}
	}
}

// Start begins an interval, in which every page that has been recorded is warm.
func (r *PageSampler) Start(now time.Duration) {
	for index := range r.shards {
		shard := &r.shards[index]
		shard.mu.Lock()
		shard.startedAt = now
		for _, use := range shard.sample.Pages {
			*use = PageUse{IsWarm: true}
		}
		shard.mu.Unlock()
	}
}

// AddTotals adds the sample of the current interval to report.
func (r *PageSampler) AddTotals(report *Report, stalenessBound time.Duration) {
	report.PageSample = PageSample{Seconds: report.Seconds, StalenessSeconds: stalenessBound.Seconds()}
	for index := range r.shards {
		shard := &r.shards[index]
		shard.mu.Lock()
		report.PageSample.merge(shard.sample)
		shard.mu.Unlock()
	}
	report.summarize()
}
