package policy

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

const startTime = clock.Time(time.Hour)

func TestDecayingSumEqualsSumOfDecayedTerms(t *testing.T) {
	random, now, terms := rand.New(rand.NewPCG(1, 0)), startTime, map[clock.Time]float64{}
	var sum DecayingSum
	for range 300 {
		terms[now] = random.Float64()
		sum.Add(terms[now], now, time.Second)
		now = now.Add(1 + time.Duration(random.Int64N(int64(time.Second))))
		expected := 0.0
		for addedAt, term := range terms {
			expected += term * math.Exp(-now.Sub(addedAt).Seconds())
		}
		if value := sum.Get(now, time.Second); math.Abs(value-expected) > 1e-9 {
			t.Fatalf("the sum of %d terms is %v, expected %v", len(terms), value, expected)
		}
	}
}

func TestSteadyDemandPredictsItsRateAtAnyAge(t *testing.T) {
	const interval = 100 * time.Millisecond
	random, timing := rand.New(rand.NewPCG(1, 0)), NewTiming(30*time.Second)
	for range 100 {
		missRate, now, missCount := NewMissRate(&timing, startTime), startTime, 1+100*random.Float64()
		for range 10 + random.IntN(1000) {
			now = now.Add(interval)
			missRate.Record(missCount, now)
		}
		expected := missCount * float64(timing.Staleness/interval)
		if predicted := missRate.PredictMisses(now); math.Abs(predicted/expected-1) > 0.01 {
			t.Fatalf("at age %v the prediction is %v, expected %v", missRate.GetAge(now), predicted, expected)
		}
		for lifetime, saved := range map[time.Duration]float64{timing.Staleness / 2: expected / 2, 2 * timing.Staleness: expected} {
			if !missRate.JustifiesList(0.9*saved, lifetime, now) || missRate.JustifiesList(1.1*saved, lifetime, now) {
				t.Fatalf("for the lifetime %v, the greatest justified cost is not within 10%% of %v", lifetime, saved)
			}
		}
		if predicted := missRate.PredictMisses(now.Add(timing.Staleness)); predicted != 0 {
			t.Fatalf("after an idle period the prediction is %v, expected 0", predicted)
		}
	}
}

func TestViewsThatAreDueTogetherAreSpreadOverThePeriod(t *testing.T) {
	random, timing := rand.New(rand.NewPCG(1, 0)), NewTiming(30*time.Second)
	for range 20 {
		schedule, dueAt := NewRefreshSchedule(timing), startTime.Add(timing.Staleness)
		viewCount, viewPages, pagesBySlot := 1+random.IntN(1000), 1+random.IntN(MaxViewPages), map[clock.Time]int{}
		limit := max(int(maxRefreshBurst*float64(viewCount*viewPages)/refreshSlotCount), ListingViewPages) + viewPages
		for index := range viewCount {
			startAt := schedule.Reserve(viewPages, viewCount*viewPages, startTime, dueAt)
			if startAt <= startTime || startAt > dueAt || (index == 0 && startAt != dueAt) {
				t.Fatalf("refresh %d starts %v before it is due", index, dueAt.Sub(startAt))
			}
			pagesBySlot[startAt] += viewPages
			if pagesBySlot[startAt] > limit {
				t.Fatalf("%d of %d pages start at once, expected at most %d", pagesBySlot[startAt], viewCount*viewPages, limit)
			}
		}
	}
}

func TestRefreshLeavesTimeForRenewalsAtAnySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		timing := NewTiming(100 * time.Millisecond << random.IntN(20))
		interval := timing.GetPollInterval(1<<random.IntN(11), 1<<random.IntN(21))
		lead := timing.GetRefreshLead(time.Millisecond<<random.IntN(15), 0, interval)
		if interval <= 0 || lead < interval+timing.Margin || lead > timing.Staleness/2 {
			t.Fatalf("%+v has the poll interval %v and the lead %v, expected a lead between that and half the staleness", timing, interval, lead)
		}
	}
}

func TestPartitionsKeepTheirSizeInALargeRing(t *testing.T) {
	for memberCount := 64; memberCount <= 320; memberCount += 2 {
		if pageCount := GetViewPages(memberCount); 2*pageCount != memberCount {
			t.Errorf("a full view of %d members has %d pages, expected half a page for each", memberCount, pageCount)
		}
	}
}
