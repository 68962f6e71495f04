package scheduler

import (
	"math/bits"
	"time"
)

// Requests of one latency class take about equally long. Each Kind is one, with KindList for full pages, and shorter
// pages have a class for each doubling of their length.
const (
	shortPageClassCount = 7
	latencyClassCount   = int(kindCount) + shortPageClassCount
)

func getLatencyClass(kind Kind, response Response) int {
	if kind != KindList || response.IsFullPage {
		return int(kind)
	}
	return int(kindCount) + min(bits.Len(uint(response.EntryCount/16)), shortPageClassCount-1)
}

// latencyEstimate is the latency of one class. baseline is that of a store without a queue.
type latencyEstimate struct {
	smoothed, baseline, lowestBaseline time.Duration
	sampleCount                        int
	// atProbeStart is smoothed at the start of the latest probe.
	atProbeStart time.Duration
	probe        probeSamples
	// wasSaturated is true if the latest probe found a queue. One probe that contradicts it can be noise.
	wasSaturated bool
}

// probeSamples are the requests that were sent during the probe of one probePeriod.
type probeSamples struct {
	periodIndex int64
	before, sum time.Duration
	// laterCount counts the responses to later requests. The probe's slowest responses arrive among the first of those.
	count, laterCount int
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// record adds the latency of a request that was sent in the probePeriod of periodIndex. It
// reports whether a probe has found a queue or a slower store.
func (e *latencyEstimate) record(latency time.Duration, periodIndex int64, isProbe bool) (hasChanged bool) {
	if e.sampleCount > 0 {
		latency = min(latency, maxSampleFactor*e.smoothed+time.Millisecond)
	}
	switch probe := &e.probe; {
	case isProbe && periodIndex > probe.periodIndex:
		hasChanged = probe.count > 0 && e.finishProbe()
		*probe = probeSamples{periodIndex: periodIndex, before: e.atProbeStart, sum: latency, count: 1}
	case probe.count == 0:
	case isProbe:
		probe.sum, probe.count = probe.sum+latency, probe.count+1
	case periodIndex >= probe.periodIndex:
		probe.laterCount++
		hasChanged = probe.laterCount >= probe.count && e.finishProbe()
	}
	e.sampleCount = min(e.sampleCount+1, latencySmoothing)
	e.smoothed += (latency - e.smoothed) / time.Duration(e.sampleCount)
	if e.sampleCount < latencySmoothing || e.smoothed < e.baseline {
		e.baseline = e.smoothed
	}
	if e.sampleCount < latencySmoothing || e.baseline < e.lowestBaseline {
		e.lowestBaseline = e.baseline
	}
	return hasChanged
}

func (e *latencyEstimate) finishProbe() (hasChanged bool) {
	mean, previous := e.probe.sum/time.Duration(e.probe.count), e.baseline
	e.probe.count = 0
	wasSaturated := e.wasSaturated
	e.wasSaturated = mean < min(scaleDuration(e.probe.before, saturationRatio), e.probe.before-latencySlack/2)
	if wasSaturated && !e.wasSaturated {
		return true
	}
	if !e.wasSaturated {
		e.baseline = max(previous, mean)
		return mean > scaleDuration(previous, latencyFactor)+latencySlack
	}
	// Half of the load can still queue. All workers measure that same queue, so their baselines converge.
	e.baseline = (previous + scaleDuration(mean, saturatedBaselineRatio)) / 2
	return true
}
