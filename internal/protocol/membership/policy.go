package membership

import "time"

// No value in this file affects safety. Silence is counted in ticks, not in time, so a worker that was paused or starved
// does not find its peers silent.

// Heartbeats and polls.
const (
	tickInterval = 200 * time.Millisecond
	// A takeover waits for the last grant, so a heartbeat asks for shortGrant. Once grants have come late, it asks for
	// longGrant during longGrantTicks.
	shortGrant, longGrant = 800 * time.Millisecond, 1200 * time.Millisecond
	longGrantTicks        = 25
	// arbitrationMargin is the remaining lease at which a worker turns to the store. A grant returns with the witness's
	// next heartbeat, so the remainder of a healthy lease falls to shortGrant less two ticks.
	arbitrationMargin = 350 * time.Millisecond
	// A worker with up to maxReplyingWitnesses can afford a reply to each heartbeat, and needs the extra samples of delay.
	maxReplyingWitnesses = 4

	maxPollInterval = time.Second
	// storeLeaseDivisor gives the time that a store request may take before it is repeated, from Config.StoreLease.
	storeLeaseDivisor = 5
	// Urgent polls overlap, up to maxPendingPolls. They stop once none has succeeded for urgentPollPeriod.
	urgentPollInterval = 90 * time.Millisecond
	maxPendingPolls    = 6
	urgentPollPeriod   = 2 * time.Second
	// A worker whose lease has lapsed joins again if it has had the store for proofTimeoutTicks, and no proof of its epoch.
	// From witnessProofTicks on, it asks all members and not only its witnesses.
	witnessProofTicks, proofTimeoutTicks = 2, 10
)

// Epochs.
const (
	// documentHistoryLength documents are kept for workers that have missed them.
	documentHistoryLength = 32
	// catchUpTimeout is how long a worker waits for the store before it asks a peer for a document, and for the peer
	// before it skips an epoch. catchUpRetryInterval separates further requests.
	catchUpTimeout, catchUpRetryInterval = 200 * time.Millisecond, time.Second
	// spacingPerMember spaces epochs so that their polls, one per member, stay under 1,000 store requests per second.
	spacingPerMember = time.Millisecond
	// joinSpacing holds joins back after an unsettled epoch or a takeover, until the delayed requests are answered.
	joinSpacing = time.Second
	// A collector repeats its announcements in each of the first announcementTicks ticks, and then once per that many.
	announcementTicks = 5
	// The coordinator collects the acknowledgments of an epoch that its writer has not settled in collectorTimeout.
	collectorTimeout = 1500 * time.Millisecond
	// drainTimeoutTicks bounds a drain that no coordinator completes, and departureTicks the acknowledging after one.
	drainTimeoutTicks, departureTicks = 25, 6
)

// Failure detection. A count of n ticks is reached after n-1 to n tick intervals.
const (
	// After replyTicks without a round trip, a witness is asked to reply at once. After suspicionTicks it is reported,
	// and after silenceTicks it can be removed.
	replyTicks, suspicionTicks, silenceTicks = 2, 3, 7
	// A report is repeated after reportIntervalTicks, counts for reportLifetimeTicks, and goes to other candidates if it
	// is unanswered for reportTimeoutTicks. One in ownGroupPeriod of those attempts goes to the reporter's own group.
	reportIntervalTicks, reportLifetimeTicks, reportTimeoutTicks = 5, 7, 3
	ownGroupPeriod                                               = 4
	// candidateCount consecutive members of the witness order are all witnesses of each other.
	candidateCount = witnessRadius + 1
	// relayBudget is the number of relayed probes per tick that the suspects share.
	relayBudget = 48
	// refusalTimeout is how long the relayed probes of a member that refuses connections must be unanswered.
	refusalTimeout = 100 * time.Millisecond
	// rollCallIntervalTicks separate the probes of a member that answers.
	rollCallIntervalTicks = 4
	// batchTimeout is how long a removal waits for the outcome of other unanswered probes.
	batchTimeout = 200 * time.Millisecond
	// minorityWaitTicks let the majority on the other side of a partition write first.
	minorityWaitTicks = 20

	// A removal was premature if the member answers within prematureRemovalTicks. Each adds backoffStep to the
	// backoff, and each full step that remains is one level, which doubles the silence timeout and the spacing of joins.
	// In a ring of over membersPerBackoffStep members, it adds proportionally less.
	prematureRemovalTicks = 10
	membersPerBackoffStep = 30
	backoffStep           = time.Minute
	maxBackoffLevel       = 3
)

// A worker without the store.
const (
	// storeSilenceTimeout is how long polls must be unanswered before a worker tells its witnesses.
	storeSilenceTimeout = 350 * time.Millisecond
	// A worker drains after storeFailureTicks in which only it lacks the store. If a witness has lacked it too within
	// sharedStoreFailureTicks, it waits that long: the store can be overloaded, and ring changes would add to its load.
	storeFailureTicks, sharedStoreFailureTicks = 5, 45
	// A successful probe of a new connection counts for connectionProofTicks, and is repeated after connectionProbeTicks.
	// A worker drains after connectionFailureTicks in which only its own fail. That outlasts a proof from before a
	// common outage, and a probe that fails after one.
	connectionProbeTicks, connectionProofTicks, connectionFailureTicks = 2, 7, 10
)

// Slow workers.
const (
	// A worker keeps the longest delay of each of the last delayPeriodCount periods.
	delayPeriod      = time.Second
	delayPeriodCount = 12
	// It is slow if its delay in slowPeriodCount periods is over slowDelay, and over slowFactor times the delay that
	// a quarter of its witnesses have had in referencePeriodCount periods. slowDelay is under the 100 ms period of a CPU
	// quota, which bounds each delay of a worker that exceeds one.
	slowDelay                             = 75 * time.Millisecond
	slowFactor                            = 5
	slowPeriodCount, referencePeriodCount = 7, 2
	// A worker whose events are busy for saturatedPercent of the time delays its own timers and round trips.
	saturatedPercent = 50
	// Work that takes its witnesses up to 8 s takes a worker that is slowFactor times slower up to 32 s longer.
	busyPeakPeriodCount = 32
	// Work explains a delay for maxDelayedPeriodCount periods in a row, or for maxSaturatedPeriodCount if the worker is
	// saturated or has a backlog. See journal/slow-departures.md.
	maxDelayedPeriodCount, maxSaturatedPeriodCount = 40, 20
	// A timer is late after lateTimerDelay. A stall lasts from stallStartPercent of late timers until they are under
	// stallEndPercent, while the process gets less than stalledCPUPercent of a core. A member offers to leave at once, or
	// after smallRingStallTimeout in a ring of up to largeRingSize members, where its departure moves more.
	lateTimerDelay                                        = 10 * time.Millisecond
	stallStartPercent, stallEndPercent, stalledCPUPercent = 75, 37, 50
	smallRingStallTimeout                                 = 6 * time.Second
	// In stallSampleTicks, a new incarnation gets the reports of its witnesses, and a full window of timers.
	stallSampleTicks = 12
	// One in membersPerSlowWorker members, or one, may be out of the ring for being slow. Any slow member delays all, so
	// it is one in membersPerSlowWorkerOfLargeRing above largeRingSize members. One that has not returned in
	// slowWorkerRetention no longer counts.
	membersPerSlowWorker, membersPerSlowWorkerOfLargeRing = 20, 7
	largeRingSize                                         = 50
	slowWorkerRetention                                   = 10 * time.Minute
	// A worker waits slowRejoinDelay after its second drain in a row, and twice as long after each further one. A worker
	// without load cannot tell that its disk or CPU has recovered. So a drain counts as loadDrainCount if its cause was a
	// delay under load, and as largeRingDrainCount in a large ring, where a rejoin costs more than the absence.
	slowRejoinDelay                     = 4 * time.Second
	maxSlowDoublings                    = 7
	loadDrainCount, largeRingDrainCount = 6, 9
)

// Joins.
const (
	// joinReplyTicks is how long a joiner stays with a member that has answered.
	joinReplyTicks = 3
	// unansweredJoinTicks, plus a random part that grows with the ring, pass before a joiner writes the document itself.
	unansweredJoinTicks = 3
	membersPerJoinTick  = 10
	// livenessProbeBackoffTicks separate the liveness probes of a joiner that is cut off.
	livenessProbeBackoffTicks = 25
	// predecessorProbeTicks is how long a joiner waits for the first answer of a predecessor at another address.
	// Beside a member with a settled epoch it waits silenceTicks.
	predecessorProbeTicks = 4
	// tokenRetryTicks separate the attempts to write or read one join token. A member forgets a joiner that has not
	// asked for tokenRetentionTicks.
	tokenRetryTicks, tokenRetentionTicks = 3, 25
	// joinErrorTicks separate the calls of Config.OnJoinError.
	joinErrorTicks = 50
	// maxFlapDoublings bounds the delay before a worker that keeps getting removed joins again.
	maxFlapDoublings = 6
)
