package readahead

import (
	"math"
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
)

// Keys come in runs, such as the files of one job, with jumps between them that are many orders of magnitude wider.
// Halving a range finds other runs but almost never the rest of the current one, and extrapolating does the opposite,
// so the splitter does both, each at its own scale.

// run is a sequence of keys without a jump. The keys from pageFirstKey to pageLastKey fill pageCount store pages.
type run struct {
	firstKey                  string
	pageFirstKey, pageLastKey string
	pageCount                 float64
}

type jump struct {
	from, to string
}

// splitter guesses split keys from the results of tasks.
type splitter struct {
	keys     keySpace
	firstKey string
	jumps    []jump // the latest few

	usefulPageCount, emptyTaskCount, jumpCount int
}

const (
	maxJumpCount = 9
	// jumpFactor is how much wider than both a page and the run so far a gap between keys must be to end the run.
	jumpFactor = 8
)

func (s *splitter) measurePage(r run) float64 {
	return s.keys.measureDistance(r.pageFirstKey, r.pageLastKey) / r.pageCount
}

// getMinSplitPages returns the size from which a range is split.
func getMinSplitPages(sectionPages int) int { return sectionPages * 3 / 2 }

// isShorterThan reports whether the range from start to end has under pageCount pages, if the run r continues in it.
func (s *splitter) isShorterThan(r run, start, end string, pageCount int) bool {
	return r.pageCount > 0 && s.keys.measureDistance(start, end) < float64(pageCount)*s.measurePage(r)
}

// learnResult returns the run that the view of result ends in. expected is the run that its start key was in.
func (s *splitter) learnResult(expected run, start string, result Result) run {
	samples := result.SampleKeys
	if len(samples) == 0 {
		s.emptyTaskCount++
		return expected
	}
	s.usefulPageCount += result.PageCount
	if s.firstKey == "" {
		s.firstKey = samples[0]
	}
	for _, key := range samples {
		s.keys.learnKey(key)
	}
	if len(samples) == 1 {
		return expected
	}
	pagesPerStep := result.SampledPages / float64(len(samples)-1)
	steps := make([]float64, len(samples))
	for i, previous := 0, start; i < len(samples); i, previous = i+1, samples[i] {
		steps[i] = s.keys.measureDistance(previous, samples[i])
	}
	pageDistance := getMedian(steps[1:]) / pagesPerStep
	// The few steps of a short view can all be narrow. An ordinary gap would then be a jump, and every later split tiny.
	if result.SampledPages < 1 && expected.pageCount > 0 {
		pageDistance = max(pageDistance, s.measurePage(expected))
	}
	current, firstIndex := expected, 0
	if current.firstKey == "" {
		current.firstKey = samples[0]
	}
	for i, previous := 0, start; i < len(samples); i, previous = i+1, samples[i] {
		if steps[i] > jumpFactor*pageDistance &&
			(i == 0 || steps[i] > jumpFactor*s.keys.measureDistance(current.firstKey, previous)) {
			s.jumps = append(s.jumps[max(0, len(s.jumps)+1-maxJumpCount):], jump{previous, samples[i]})
			s.jumpCount++
			current.firstKey, firstIndex = samples[i], i
		}
	}
	if stepCount := len(samples) - 1 - firstIndex; stepCount > 0 {
		current.pageFirstKey, current.pageLastKey, current.pageCount = samples[firstIndex], samples[len(samples)-1], float64(stepCount)*pagesPerStep
	}
	return current
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// chooseSplitKeys returns sorted keys inside (start, end). start is the last key listed in the run r.
func (s *splitter) chooseSplitKeys(r run, start, end string, sectionPages int) (keys []string) {
	if r.pageCount == 0 || s.emptyTaskCount > 512+s.usefulPageCount/4 {
		return nil
	}
	distance, pageDistance, covered := s.keys.measureDistance(start,
		end), s.measurePage(r), s.keys.measureDistance(r.firstKey, start)
	var offsets []float64
	// A short run is not worth the LISTs that would find its end, unless it is the only one known.
	if sectionDistance := pageDistance * float64(sectionPages); covered >= 2*sectionDistance || len(s.jumps) == 0 {
		offsets = chooseOffsets(distance, max(covered, sectionDistance), float64(getMinSplitPages(sectionPages))*pageDistance)
	}
	if len(s.jumps) > 0 {
		widths := make([]float64, len(s.jumps))
		for i, j := range s.jumps {
			widths[i] = s.keys.measureDistance(j.from, j.to)
		}
		// Each part wastes up to a page at its end, so short runs share one.
		runsPerPart := float64(getMinSplitPages(sectionPages)*s.jumpCount) / float64(s.usefulPageCount)
		width := getMedian(widths) * max(runsPerPart, 1)
		offsets = append(offsets, chooseOffsets(distance, max(s.keys.measureDistance(s.firstKey, start), width), width)...)
	}
	for _, offset := range offsets {
		if key := s.keys.advanceKey(start, offset); key > start && object.IsEarlierEnd(key, end) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// chooseOffsets divides distance into up to four parts of at least unit. If distance is far longer than what has been
// covered, its far end is probably empty, and the parts grow from covered instead.
func chooseOffsets(distance, covered, unit float64) (offsets []float64) {
	if unit <= 0 {
		return nil
	}
	if distance > 16*covered {
		return []float64{covered, 4 * covered, 12 * covered}
	}
	partCount := min(math.Floor(distance/unit)+1, 4)
	for part := 1.0; part < partCount; part++ {
		offsets = append(offsets, distance*part/partCount)
	}
	return offsets
}
