package scheduler

import "time"

// Queues.
const (
	// DefaultMaxQueueLength is half of a worker's calls in flight, so that a backlog leaves room for other clients.
	DefaultMaxQueueLength = 16384
	// MaxQueueDelay is the wait after which a request is shed.
	MaxQueueDelay = 18 * time.Second
	// After agingDelay, the oldest request takes one in agingPeriod turns. Equal shares give each of many flows a
	// queue of random length, and the longest would time out at a load that is no excess.
	agingDelay, agingPeriod = MaxQueueDelay / 2, 8
	// A limiter compares its arrivals with its capacity over trendPeriod and at least minTrendCount requests. Below
	// drainingLoad, new requests pass the backlog. Above excessLoad they do so once it is older than maxFIFODelay.
	minTrendCount            = 64
	trendPeriod              = probePeriod
	drainingLoad, excessLoad = 0.9, 1.25
	maxFIFODelay             = 6 * time.Second
	// A client that leaves while its request is being sent, after a wait of at least minClientTimeout, shows that
	// the oldest requests are about to time out. The newest then replace up to lifoCreditPerTimeout of them.
	minClientTimeout     = 250 * time.Millisecond
	lifoCreditPerTimeout = 32
	maxLIFOCredit        = 4096
	// directoryDepth is the number of directory levels that share a limiter fairly.
	directoryDepth = 3
	// A flow's share is within a factor of maxWeight of that of single clients' requests, so that neither starves.
	maxWeight = 16
	// speculativeCost is the inverse of the share of speculative requests, at equal weight.
	speculativeCost = 4
	// advancePerDoubling is how much earlier a request is ordered within its flow for each doubling of its weight.
	advancePerDoubling = 250 * time.Millisecond
	// maxTimerDelay lets queued requests see a rate that has grown.
	maxTimerDelay = 50 * time.Millisecond
)

// Request rates. Times are in seconds and rates in requests per second.
const (
	// AssumedPrefixLimit is S3's documented limit for one prefix. It only sets the starting rate.
	AssumedPrefixLimit = 3500
	// decreaseFraction is the share of the rate that one 503 removes.
	decreaseFraction = 0.05
	// Within decreaseWindow, a series of 503s at most halves the rate: they were in flight together.
	decreaseWindow = 0.1
	// requestsPerCycle is how many requests a worker sends between a 503 and the return to the rate that caused it.
	requestsPerCycle = 400
	minCycleDuration = 2.0
	// A worker whose requests wait longer than backlogDelay uses the shortest cycle, so that the workers' shares
	// follow their demand. In a ring of 300 the usual cycle is half a minute.
	backlogDelay = time.Second
	// A queue that would take longer than maxDrainDuration divides the cycle further, by up to maxCycleDivisor.
	maxDrainDuration, maxCycleDivisor = 2.0, 8
	// fastWindow and slowWindow are the time constants of the two averages of the sending rate.
	fastWindow, slowWindow = 0.25, 1.2
	// A view server lists whole sections at once, which in a large ring is many seconds of its share. So LISTs have
	// tokens of their own, and a throttled one removes listDecreaseFraction of those that are left. Sections grow with the
	// ring, so there is a token for each member, from minListBurst to maxListBurst.
	minListBurst, maxListBurst = 128, 256
	listDecreaseFraction       = 0.2
	minBurst                   = 4
	// The rates of up to maxSeparatePrefixes prefixes converge on a shared limit by themselves. If more are throttled
	// below their rates within sharingWindow, their bucket gets a shared rate.
	maxSeparatePrefixes = 3
	sharingWindow       = 5.0
	// Its start also needs 503s for minSharedThrottleFraction of about the latest firstThrottleSmoothing first attempts.
	minSharedThrottleFraction, firstThrottleSmoothing = 0.2, 32
	// A prefix's second 503 within throttleMemory does not count for that while such prefixes have under
	// maxConfinedFraction of about the latest fractionSmoothing requests.
	throttleMemory, maxConfinedFraction, fractionSmoothing = 15 * time.Second, 0.25, 256
	// A prefix is exempt from the shared rate after minTrialLength requests without a 503 below its own rate. Each
	// exemption that ends with one multiplies that number by trialGrowth.
	minTrialLength, maxTrialLength, trialGrowth = 16, 4096, 4
	// Only the requests of a prefix with a large part of the backlog count, so at most maxTrialCount are exempted at once.
	minTrialBacklog, maxTrialCount = 8, 8
	// maxLimitCount bounds the prefixes and buckets with state, apart from those with unfinished requests.
	maxLimitCount = 8192
)

// Pacing by CPU time.
const (
	// pacingFactor is the time between two paced LISTs, in units of a page's parse. A page takes about four times its
	// parse in all, so paced LISTs take under half of a processor.
	pacingFactor = 10
	// maxPacingLag is the delay of a timer that later requests make up for.
	maxPacingLag = time.Millisecond
	// maxParseDuration bounds a sample, so that a pause of the process does not stop the requests.
	maxParseDuration = 5 * time.Millisecond
)

// Parts of the store that do not answer.
const (
	// minAttemptTimeout is below the store client's shortest timeout.
	minAttemptTimeout = time.Second
	// A part hangs if its latest minHangingCount attempts have timed out, the last of them within hangMemory.
	minHangingCount, hangMemory = 2, time.Minute
	// Its requests are limited after hangLimitDelay, in which a retry with a doubled timeout has failed too. They fail
	// once one attempt has had no answer for hangFailureDelay, which is as long as they wait for an outage.
	hangLimitDelay, hangFailureDelay = 5 * time.Second, 12 * time.Second
	// One attempt in each longAttemptInterval gets that timeout.
	longAttemptInterval = 2 * hangFailureDelay
	// A queue that is longer than that timeout gets drainPeriod with little load. A prefix is exempt after
	// soundAnswerCount answers without a timeout.
	drainPeriod, soundAnswerCount = 2 * hangFailureDelay, 8
	// An answer after slowLatency would have missed the timeout of a first attempt.
	slowLatency = 2 * time.Second
	// A worker sends probeRate requests per second to all hanging parts together.
	probeRate, probeBurst = 2, 4
	// An answer is prompt within promptLatency or twice the baseline. The limit ends at maxHangTokens unused tokens.
	promptLatency                                             = 500 * time.Millisecond
	tokensPerPromptAnswer, tokensPerLateAnswer, maxHangTokens = 2, 0.5, 256
)

// Concurrency.
const (
	// MaxConnections bounds a worker's connections to the store. Long transfers get at most half.
	MaxConnections = 2048
	minConnections = 4
	// The connection limit grows by growthPerDial with a response on a new connection, and otherwise by one in
	// roundTripsPerDial. While new connections fail, a worker frees releasedFraction of its own per releaseInterval.
	releaseInterval                                    = 2 * time.Second
	growthPerDial, roundTripsPerDial, releasedFraction = 0.5, 16, 0.2
	// From recoveryDelay after the latest shortage of connections, the limit grows by recoveryGrowthPerDial with a
	// response on a new connection, and doubles once per recoveryInterval unless short requests wait for it.
	recoveryGrowthPerDial           = 1.5
	recoveryDelay, recoveryInterval = 5 * time.Second, 500 * time.Millisecond
	// For scarcityDuration after a shortage of connections, idle ones are closed once per idleClosingInterval.
	scarcityDuration, idleClosingInterval = 30 * time.Second, 500 * time.Millisecond
	// A failed new connection removes at most this fraction of the limit, so that a few hanging paths do not lower it.
	maxDecreasePerDial = 0.1
	// A worker's window starts at its share of initialRingWindow, and never falls below its share of minRingWindow.
	initialRingWindow, minInitialWindow = 512, 64
	minRingWindow, minWindow            = 32, 4
	// The window grows while latency is below latencyFactor times its baseline plus latencySlack, and shrinks above.
	latencyFactor, latencySlack = 1.3, 20 * time.Millisecond
	// Each doubling of the time that the backlog would take raises that target by backlogTolerance. The workers'
	// baselines differ, and without this the highest ones would get all of the store's capacity.
	backlogTolerance, maxBacklogTolerance = 0.2, 0.5
	// The window gains one request per round trip at any latency, which makes the workers' windows converge. That gain
	// and the connection limit's are multiplied by the backlog's duration in units of urgentBacklog, up to maxUrgency.
	urgentBacklog, maxUrgency = 2 * time.Second, 3
	// maxDecreasePerResponse halves the window in one round trip. An error removes decreasePerError.
	maxDecreasePerResponse, decreasePerError = 0.5, 1
	// cautionPeriod follows a timeout in the store's queue. It ends early after maxSmallWindowDuration at the smallest window.
	cautionPeriod, maxSmallWindowDuration = 5 * time.Minute, 20 * time.Second
	// Baselines are measured in the first probeRoundTrips of every probePeriod.
	probePeriod      = 2 * time.Second
	probeRoundTrips  = 2
	minProbeDuration = 100 * time.Millisecond
	maxProbeDuration = probePeriod / 2
	// Requests that a probe has held, and no response has released, are sent at probeTimerPhase of its period.
	probeTimerPhase = probePeriod * 3 / 4
	// A worker with a backlog takes part in one of backlogProbeInterval probes even if its latency is at its baseline.
	backlogProbeInterval = 4
	// A probe whose latency is below saturationRatio of the preceding latency has found a queue, not a slower store.
	saturationRatio = 0.8
	// The baseline then approaches saturatedBaselineRatio of the probe's latency. Its product with latencyFactor and
	// 1 + maxBacklogTolerance must stay well below 2, or the store's queue would grow with every probe.
	saturatedBaselineRatio = 0.65
	// confirmingProbeCount probes follow one that has found a queue or a slower store.
	confirmingProbeCount = 1
	// latencySmoothing is the inverse of a sample's weight in a smoothed latency.
	latencySmoothing = 16
	// A sample counts as at most maxSampleFactor times the smoothed latency, because stores have a long tail.
	maxSampleFactor = 2
	// S3's typical latencies are reported until others have been measured.
	typicalHeadLatency, typicalPageLatency = 20 * time.Millisecond, 200 * time.Millisecond
)
