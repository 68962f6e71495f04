package meter

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const testStalenessBound = 30 * time.Second

// recordFunc records an outcome that started at a second of the interval.
type recordFunc func(second int, outcome Outcome)

// measureOutcomes returns the report of an interval of 90 s, before which warmUp has run.
func measureOutcomes(warmUp, body func(recordFunc)) *Report {
	sampler, recorder, callerIndex := NewPageSampler(), NewRecorder(), 0
	if warmUp != nil {
		warmUp(func(_ int, outcome Outcome) { sampler.Record(0, &outcome, 0) })
	}
	sampler.Start(time.Hour)
	body(func(second int, outcome Outcome) {
		callerIndex++
		sampler.Record(callerIndex, &outcome, time.Hour+time.Duration(second)*time.Second)
		recorder.Record(callerIndex, &outcome, time.Millisecond)
	})
	report := &Report{Seconds: 90}
	recorder.addTotals(report)
	sampler.AddTotals(report, testStalenessBound)
	return report
}

func expectNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		t.Errorf("%s is %g, expected %g", name, actual, expected)
	}
}

func expectCost(t *testing.T, name string, actual, expected Cost) {
	t.Helper()
	expectNear(t, name+" requests", actual.Requests, expected.Requests, 1e-9)
	expectNear(t, name+" net requests", actual.NetRequests, expected.NetRequests, 1e-9)
	expectNear(t, name+" dollars", actual.Dollars, expected.Dollars, 1e-9)
}

// statEverySecond stats keyCount keys of one page in turn, from firstSecond on.
func statEverySecond(firstSecond, keyCount int) func(recordFunc) {
	return func(record recordFunc) {
		for second := firstSecond; second < 90; second++ {
			record(second, Outcome{Operation: Stat, KeyNumber: uint64(1000 + second%keyCount)})
		}
	}
}

func TestFloorAndUncachedCost(t *testing.T) {
	for name, test := range map[string]struct {
		warmUp, body    func(recordFunc)
		floor, uncached Cost
		floorLists      float64
	}{
		"one key takes a HEAD per period": {
			nil, statEverySecond(0, 1), Cost{3, 3, 3 * readPrice}, Cost{90, 90, 90 * readPrice}, 0},
		"few keys are cheaper by HEAD and fewer by LIST": {
			nil, statEverySecond(0, 5), Cost{3, 3, 15 * readPrice}, Cost{90, 90, 90 * readPrice}, 3},
		"many keys take a LIST per period": {
			nil, statEverySecond(0, 60), Cost{3, 3, 3 * listPrice}, Cost{90, 90, 90 * readPrice}, 3},
		"a cold page costs a whole fetch": {
			nil, statEverySecond(75, 1), Cost{1, 1, readPrice}, Cost{15, 15, 15 * readPrice}, 0},
		"a warm page costs its time in use": {
			statEverySecond(0, 1), statEverySecond(75, 1), Cost{0.5, 0.5, readPrice / 2}, Cost{15, 15, 15 * readPrice}, 0},
		"listings share their pages": {nil, func(record recordFunc) {
			record(0, Outcome{Operation: List, KeyNumber: 1000, EntryCount: 2001})
			record(29, Outcome{Operation: List, KeyNumber: 2000, EntryCount: 1000})
			record(29, Outcome{Operation: Sync})
		}, Cost{3, 3, 3 * listPrice}, Cost{4, 4, 4 * listPrice}, 3},
		"first reads and writes are unavoidable": {nil, func(record recordFunc) {
			record(0, Outcome{Operation: ReadFirst, KeyNumber: 1000})
			record(0, Outcome{Operation: WriteThrough, ByteCount: 1})
			record(0, Outcome{Operation: WriteDirect})
		}, Cost{3, 0, readPrice + putPrice}, Cost{3, 0, readPrice + putPrice}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			costs := measureOutcomes(test.warmUp, test.body).Costs
			expectCost(t, "floor", costs.Floor, test.floor)
			expectCost(t, "uncached", costs.NoCache, test.uncached)
			expectNear(t, "floor of LISTs", costs.FloorLists, test.floorLists, 0)
		})
	}
}

func TestMeasuredCostPricesEachKindOfRequest(t *testing.T) {
	report := measureOutcomes(nil, func(record recordFunc) { record(0, Outcome{Operation: ReadFirst}) })
	report.StoreRequests = map[string]int64{"GetObject": 1000, "HeadObject": 1000, "ListObjectsV2": 1000, "PutObject": 1000, "DeleteObject": 1000}
	expectCost(t, "measured", report.computeCosts().Measured, Cost{5000, 2999, 0.0108})
}

func TestMergedSamplesEstimateTheFloorOfAllGenerators(t *testing.T) {
	const pageCount, statsPerSecond = 30_000, 1000
	var merged Report
	usedSeconds := make([][90]bool, pageCount)
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		text, err := json.Marshal(measureOutcomes(nil, func(record recordFunc) {
			for index := range 90 * statsPerSecond {
				keyIndex := random.Uint64N(pageCount * 1000)
				record(index/statsPerSecond, Outcome{Operation: Stat, KeyNumber: 1000 + keyIndex})
				usedSeconds[keyIndex/1000][index/statsPerSecond] = true
			}
		}))
		var decoded Report
		if err != nil || json.Unmarshal(text, &decoded) != nil || len(decoded.PageSample.Pages) > maxEncodedPages {
			t.Fatalf("error is %v, with %d pages decoded", err, len(decoded.PageSample.Pages))
		}
		merged.Merge(&decoded)
	}
	var expected float64
	for _, isUsed := range usedSeconds {
		for second, isFirst := 0, true; second < 90; second++ {
			if !isUsed[second] {
				continue
			}
			share := min(1, float64(90-second)/30)
			if isFirst {
				share = 1
			}
			expected, second, isFirst = expected+share, second+29, false
		}
	}
	expectNear(t, "floor", merged.Costs.Floor.Requests, expected, 0.05)
}
