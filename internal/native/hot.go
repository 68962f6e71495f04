package native

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// The detector measures cost, not requests. A lookup costs one unit, and the system calls of its batch cost batchCost.
// Relaying a path saves the batches that hold nothing else, so only those are charged to it. A path that travels in
// batches with others is cheap for its owner, and relaying it would cost the cluster more than it saves.
const (
	batchCost = 8
	// A page costs pageCost if the read loop answers it, and otherwise slowPageCost.
	pageCost, slowPageCost = 4, 32
	// One unit in samplingPeriod is sampled, and a classification takes windowSize samples.
	samplingPeriod = 128
	windowSize     = 128
	// A path is hot if it has hotShare of the cost and hotRate units a second. Below that share, the worker has at
	// most 1 / (1 - hotShare) times the load of the others.
	hotShare = 0.45
	hotRate  = 1000 * (1 + batchCost)
	// At heavyRate, a hot path takes about a fifth of a core.
	heavyRate = 10 * hotRate
	// classificationLifetime ends a classification when traffic has become too light to fill a window.
	classificationLifetime = time.Second
)

// LoadLevel is how much of its owner's work a path causes.
type LoadLevel uint8

// The load levels.
const (
	NotHot LoadLevel = iota
	// Hot is a large share of the owner's work.
	Hot
	// Heavy is Hot at a rate that takes a noticeable part of a core.
	Heavy
)

// hotPathDetector finds the one path or listing, if any, that makes up much of the cost of a worker's lookups and pages.
type hotPathDetector struct {
	classification atomic.Pointer[hotClassification]

	mutex       sync.Mutex
	hashes      [windowSize]uint64
	sampleCount int
	windowStart clock.Time
}

type hotClassification struct {
	hash      uint64
	expiresAt clock.Time
	loadLevel LoadLevel
}

// recordLookup counts a lookup of path and returns its load level.
func (d *hotPathDetector) recordLookup(path object.Path, request *rpc.Request) LoadLevel {
	return d.recordRequest(path.Hash, 1, request)
}

// recordListing is recordLookup for a page.
func (d *hotPathDetector) recordListing(listing *object.ListRequest, cost uint32, request *rpc.Request) LoadLevel {
	return d.recordRequest(listing.HashListing, cost, request)
}

func (d *hotPathDetector) recordRequest(getHash func() uint64, cost uint32, request *rpc.Request) LoadLevel {
	now := request.Now
	if unit := rand.Uint32() % samplingPeriod; (unit < cost || (request.IsFirst && unit < cost+batchCost)) && d.mutex.TryLock() {
		if unit < cost || request.IsLast {
			d.addSample(getHash(), now)
		} else {
			d.addSample(rand.Uint64(), now) // the cost of a shared batch, which matches no path
		}
		d.mutex.Unlock()
	}
	return d.getLevel(getHash, now)
}

func (d *hotPathDetector) getLevel(getHash func() uint64, now clock.Time) LoadLevel {
	if classification := d.classification.Load(); classification != nil && now < classification.expiresAt &&
		classification.hash == getHash() {
		return classification.loadLevel
	}
	return NotHot
}

func (d *hotPathDetector) addSample(hash uint64, now clock.Time) {
	if d.sampleCount == 0 {
		d.windowStart = now
	}
	d.hashes[d.sampleCount] = hash
	d.sampleCount++
	if d.sampleCount < windowSize {
		return
	}
	d.sampleCount = 0
	slices.Sort(d.hashes[:])
	// A path with over a third of the sorted samples covers one of these two positions.
	for _, hash := range [...]uint64{d.hashes[windowSize/3], d.hashes[2*windowSize/3]} {
		first, _ := slices.BinarySearch(d.hashes[:], hash)
		end, _ := slices.BinarySearch(d.hashes[:], hash+1)
		count := float64(end - first)
		if rate := count * samplingPeriod / max(now.Sub(d.windowStart), 1).Seconds(); count >= hotShare*windowSize &&
			rate >= hotRate {
			loadLevel := Hot
			if rate >= heavyRate {
				loadLevel = Heavy
			}
			if old := d.classification.Load(); old == nil || old.hash != hash || old.loadLevel != loadLevel ||
				old.expiresAt.Sub(now) < classificationLifetime/2 {
				d.classification.Store(&hotClassification{hash, now.Add(classificationLifetime), loadLevel})
			}
			return
		}
	}
	d.classification.Store(nil)
}
