package datapath

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// One request in sampleInterval is counted, in periods of about a second. A block is hot, so that its readers spread
// over the workers, from about 4,000 small requests or 256 MB in a period. It is busy, so that it is copied to its next
// block owner, once it has been sampled in busyPeriodCount periods with short gaps: a few requests a second.
const (
	sampleInterval  = 8
	periodShift     = 30
	bytesPerWeight  = 64 << 10
	hotWeight       = 4096 / sampleInterval
	busyPeriodCount = 3
	maxPeriodGap    = 4
	// A busy block is sent again after 2^copyPeriodShift periods, and when the ring changes.
	copyPeriodShift = 6
)

// loadTable tracks the most requested blocks. Requests for a slot's other blocks decrement its counts until one of
// them replaces it. Concurrent updates can be lost.
type loadTable [1 << 14]atomic.Uint64

type load struct {
	tag, weight                          uint16
	period, activePeriodCount, copyStamp uint8
	isHot                                bool
}

func decodeLoad(word uint64) load {
	return load{uint16(word), uint16(word >> 16), uint8(word >> 32), uint8(word >> 40), uint8(word >> 48), word>>56 != 0}
}

func (h load) encode() uint64 {
	word := uint64(h.tag) | uint64(h.weight)<<16 | uint64(h.period)<<32 | uint64(h.activePeriodCount)<<40 | uint64(h.copyStamp)<<48
	if h.isHot {
		word |= 1 << 56
	}
	return word
}

func (h load) addSample(tag, weight uint16, period uint8) load {
	switch gap := period - h.period; {
	case gap > maxPeriodGap, h.tag != tag && h.weight <= weight && h.activePeriodCount <= 1:
		return load{tag: tag, weight: weight, period: period, activePeriodCount: 1}
	case h.tag != tag && h.weight > weight:
		h.weight -= weight
	case h.tag != tag:
		h.weight, h.activePeriodCount = 0, h.activePeriodCount-1
	case gap > 0:
		h.isHot = gap == 1 && h.weight >= hotWeight
		h.weight, h.period, h.activePeriodCount = weight, period, min(h.activePeriodCount+1, 4*busyPeriodCount)
	default:
		h.weight = min(h.weight+weight, 4*hotWeight)
		h.isHot = h.isHot || h.weight >= hotWeight
	}
	return h
}

// recordRequest counts a hit, and reports whether the block is hot.
func (s *Service) recordRequest(path object.Path, version object.Fingerprint, blockIndex int64, byteCount int) (isHot bool) {
	hash := hashBlockVersion(path, version, blockIndex)
	if blockIndex > 0 {
		s.speculation.recordRead(hash)
	}
	slot, tag := &s.load[hash>>50], uint16(hash>>32)
	old := decodeLoad(slot.Load())
	if rand.Uint32()%sampleInterval != 0 {
		return old.isHot && old.tag == tag
	}
	period := uint64(clock.Now()) >> periodShift
	updated := old.addSample(tag, uint16(1+byteCount/bytesPerWeight), uint8(period))
	if updated.tag == tag && updated.activePeriodCount >= busyPeriodCount {
		if current := s.cluster.Ring(); current != nil {
			// The tag spreads the repeated copies over time. The stamp of a new slot, 0, never matches.
			stamp := uint8((period+uint64(tag))>>copyPeriodShift+current.Epoch*37) | 0x80
			if updated.copyStamp != stamp && s.copyToNextBlockOwner(current, path, version, blockIndex) {
				updated.copyStamp = stamp
			}
		}
	}
	if updated != old {
		slot.Store(updated.encode())
	}
	return updated.isHot && updated.tag == tag
}
