package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/protocol/node"
)

// maxWorkerCount bounds the workers of a seeded run.
const maxWorkerCount = 50

// config is the topology, workload and fault rates of one run.
type config struct {
	node                                      node.Config
	workerCount, zoneCount, maxWeight         int
	networkLatency, storeLatency, listLatency time.Duration
	shortPageChance                           float64

	keyCount, queryCount, clientCount       int
	thinkTime                               time.Duration
	actionWeights                           []int
	deleteChance, focusChance, repeatChance float64
	// probeChance is the probability that a version which is served for the first time, or has become stale, is probed.
	probeChance float64
	// strictChance is the probability that a client's stat or listing is strict.
	strictChance float64
	// transientWriteChance is the probability that a store read finds a write which is undone at once.
	transientWriteChance float64
	// asksViewServers makes clients and probes also send stats and listings to other workers than the owner.
	asksViewServers bool
	// hasPolicies means that prefixes can have freshness rules. A seed keeps changing them.
	hasPolicies bool
	// hasEpochReader adds a client that only scans keys, which keeps range sync going.
	hasEpochReader bool
	// keyRoot starts every key.
	keyRoot string
	// initialAge is the age of the objects that exist when the run starts.
	initialAge     time.Duration
	markerPatterns []string

	faultDuration, faultInterval time.Duration
	faultWeights                 []int
	// minListableLength is the length of the shortest prefix that the store lets workers list, until the faults end.
	minListableLength int
	// acceptsOnlyUTF8 fails the run at a LIST whose start-after is not UTF-8.
	acceptsOnlyUTF8   bool
	hasMemoryPressure bool
	refusesReads      bool
	checksAttributes  bool
	// recoveryBound is the time from the end of the faults by which the ring has converged and every request succeeds.
	// healthyRequestBound is the time within which a request succeeds after that.
	recoveryBound, healthyRequestBound time.Duration
	// hasNewStore tells the workers that the store is new, until its first ring document is gone.
	hasNewStore bool
	// checksIdleState makes the run end with a check that an idle cluster frees its state and only polls.
	checksIdleState bool
}

// hasFault reports whether the run can inject the fault with that name.
func (c *config) hasFault(name string) bool {
	index := slices.IndexFunc(faultKinds, func(kind faultKind) bool { return kind.name == name })
	return c.faultWeights != nil && c.faultWeights[index] > 0
}

// newProductionConfig returns the default durations and sizes of a real cluster, without workload or faults.
func newProductionConfig(workerCount int) config {
	return config{
		node: node.Config{
			Membership:     membership.Config{StoreLease: membership.DefaultStoreLease},
			StalenessBound: 30 * time.Second, RequestTimeout: 20 * time.Second,
			MemoryLimit: 1 << 30, StorePageSize: object.StorePageSize,
		},
		workerCount: workerCount, maxWeight: 1,
		networkLatency: 500 * time.Microsecond, storeLatency: 30 * time.Millisecond, listLatency: 200 * time.Millisecond,
	}
}

// drawWeights switches some choices off and varies the others, so that each seed concentrates on a different mix.
func drawWeights(random *rand.Rand, maxWeights []int, offChance float64) []int {
	weights := make([]int, len(maxWeights))
	for index, maxWeight := range maxWeights {
		if random.Float64() >= offChance {
			weights[index] = 1 + random.IntN(maxWeight)
		}
	}
	return weights
}

// drawConfig favors small clusters and short durations: they reach the same races with far fewer events.
func drawConfig(random *rand.Rand) config {
	const millisecond = time.Millisecond
	c := newProductionConfig(pick(random, 1, 2, 2, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6, 8))
	if random.IntN(64) == 0 {
		c.workerCount = 9 + random.IntN(maxWorkerCount-8)
	}
	if random.IntN(16) != 0 {
		c.node.Membership.StoreLease = pick(random, 1500*millisecond, 2500*millisecond, 4*time.Second)
		c.node.StalenessBound = pick(random, 2*time.Second, 4*time.Second, 8*time.Second)
	}
	storeLease, staleness := c.node.Membership.StoreLease, c.node.StalenessBound
	c.node.StorePageSize, c.maxWeight = pick(random, 1, 2, 2, 3, 5, 1000), pick(random, 1, 1, 3)
	c.zoneCount = pick(random, 1, 2, 3)
	c.networkLatency = pick(random, millisecond/5, 2*millisecond, 10*millisecond)
	c.storeLatency = pick(random, 2*millisecond, 20*millisecond, 80*millisecond)
	c.listLatency, c.shortPageChance = pick(random, 5*millisecond, 40*millisecond, staleness/40), pick(random, 0, 0, 0.25)

	c.keyCount, c.queryCount, c.clientCount = pick(random, 2, 4, 6, 10, 16, 30, 80), 1+random.IntN(4), 2+random.IntN(6)
	c.faultDuration = 2*max(storeLease, staleness) + time.Duration(random.IntN(10))*time.Second
	c.thinkTime = c.faultDuration / time.Duration(pick(random, 4, 12, 24))
	c.actionWeights = drawWeights(random, maxActionWeights, 0.2)
	c.actionWeights[0]++
	c.deleteChance, c.focusChance, c.repeatChance = pick(random, 0.2, 0.5, 0.7), pick(random, 0, 0.5,
		0.9), pick(random, 0, 0, 0.3)

	c.probeChance, c.hasEpochReader = pick(random, 0, 0.2, 0.6), random.IntN(3) == 0
	c.initialAge = pick(random, 0, time.Hour)
	c.markerPatterns = markerPatterns[:pick(random, 0, 0, 1, len(markerPatterns))]
	c.node.MarkerRetention = pick(random, staleness, 4*staleness)

	if random.IntN(5) == 0 {
		c.drawDataset(random)
	}

	maxFaultWeights := make([]int, len(faultKinds))
	for index, kind := range faultKinds {
		maxFaultWeights[index] = kind.maxWeight
	}
	c.faultWeights = drawWeights(random, maxFaultWeights, pick(random, 0.3, 0.6, 0.8))
	c.faultInterval = c.faultDuration / time.Duration(pick(random, 2, 5, 10, 20))
	if random.IntN(16) == 0 {
		c.minListableLength = 3
	}
	c.hasMemoryPressure, c.checksIdleState = random.IntN(6) == 0, random.IntN(16) == 0
	c.refusesReads, c.checksAttributes = random.IntN(16) == 0, random.IntN(4) == 0
	// The third of the runs with the most clients has strict requests, since their races need concurrent ones.
	c.strictChance = map[int]float64{6: 0.1, 7: 0.5}[c.clientCount]
	c.transientWriteChance = map[int]float64{5: 0.05, 6: 0.1, 7: 0.1}[c.clientCount]
	c.hasNewStore = c.queryCount == 1 // a quarter of the runs
	c.asksViewServers = c.clientCount%2 == 1
	// A third of the runs has rules, and lasts for several of their lifetimes.
	if c.hasPolicies = c.clientCount%3 == 0; c.hasPolicies {
		c.faultDuration += 4 * c.node.StalenessBound
	}
	if c.queryCount == 2 { // A quarter of the runs has an outage lease.
		c.node.Membership.Settings.OutageLease = storeLease * time.Duration(2+c.clientCount%3)
	}
	// The slowest recovery: a worker backs off for as long as it has flapped, detects a dead ring, settles by timeout,
	// and waits for the ring's views to expire.
	c.recoveryBound, c.healthyRequestBound = max(c.node.RequestTimeout, c.faultDuration)+3*storeLease+staleness, 10*time.Second
	c.recoveryBound += c.node.Membership.Settings.OutageLease
	return c
}

// drawDataset makes the keys one dataset that is read far more than it is listed or synced. So its views are those of
// range sync, and they live through several refreshes.
func (c *config) drawDataset(random *rand.Rand) {
	c.keyRoot, c.keyCount, c.node.StorePageSize = "d/", pick(random, 30, 50, 80), pick(random, 5, 10, 20, 1000)
	c.hasEpochReader, c.initialAge, c.deleteChance = true, time.Hour, 0.2
	c.node.StalenessBound = min(c.node.StalenessBound, max(c.faultDuration/3, 2*time.Second))
	c.listLatency = min(c.listLatency, c.node.StalenessBound/40)
	c.actionWeights = drawWeights(random, maxDatasetActionWeights, 0.3)
	c.actionWeights[0]++
}
