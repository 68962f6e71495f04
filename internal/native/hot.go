package native

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// One lookup in samplingPeriod is sampled, and a verdict takes windowSize samples.
	samplingPeriod = 32
	windowSize     = 64
	// A path is hot if it has hotShare of a worker's lookups and hotRate of them a second. Below that share, the
	// worker has at most 1 / (1 - hotShare) times the load of the others.
	hotShare = 0.35
	hotRate  = 1000
	// verdictLifetime ends a verdict when traffic has become too light to fill a window.
	verdictLifetime = time.Second
)

// hotPathDetector finds the one path, if any, that makes up much of a worker's lookups.
type hotPathDetector struct {
	verdict atomic.Pointer[hotVerdict]

	mutex       sync.Mutex
	hashes      [windowSize]uint64
	sampleCount int
	windowStart clock.Time
}

type hotVerdict struct {
	hash      uint64
	expiresAt clock.Time
}

// recordLookup counts a lookup of path and reports whether path is hot.
func (d *hotPathDetector) recordLookup(path object.Path, now clock.Time) bool {
	if rand.Uint32()%samplingPeriod == 0 && d.mutex.TryLock() {
		d.addSample(path.Hash(), now)
		d.mutex.Unlock()
	}
	verdict := d.verdict.Load()
	return verdict != nil && now < verdict.expiresAt && verdict.hash == path.Hash()
}

func (d *hotPathDetector) addSample(hash uint64, now clock.Time) {
	if d.sampleCount == 0 {
		d.windowStart = now
	}
	d.hashes[d.sampleCount] = hash
	if d.sampleCount++; d.sampleCount < windowSize {
		return
	}
	d.sampleCount = 0
	slices.Sort(d.hashes[:])
	minCount := max(hotShare*windowSize, hotRate*now.Sub(d.windowStart).Seconds()/samplingPeriod)
	for first, last := 0, int(minCount); last < windowSize; first, last = first+1, last+1 {
		if hash := d.hashes[first]; hash == d.hashes[last] {
			if previous := d.verdict.Load(); previous == nil || previous.hash != hash || previous.expiresAt.Sub(now) < verdictLifetime/2 {
				d.verdict.Store(&hotVerdict{hash, now.Add(verdictLifetime)})
			}
			return
		}
	}
	d.verdict.Store(nil)
}
