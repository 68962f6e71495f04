# Admission

## Problem

`bench overload` offers up to ten times the store's capacity. With a 2 s client timeout and few cores, 13 to 24% of the capacity was
useful. A cold miss costs a worker about 1.5 ms of CPU time there, most of it before the store scheduler can shed the request. At 13,500
operations/s the workers had no CPU left, each of a miss's events waited, and nearly every client left before its answer.

Figures are the useful share of the capacity, from single runs with three workers of 512 MiB. The workers, the emulator and the generator
shared the named number of cores, on a machine with other load. A draw is a seed and a kind of store.

## Options

| Option | Outcome |
|---|---|
| Give new requests 1/32 of the event time during a backlog (5eb40f0) | 33 to 56% on four cores. Reverted: it capped a busy worker of a large ring at 700 requests/s. |
| Send the client's deadline | Not built. S3 clients have none to send, and a call that is started in time still finishes late. |
| A limit on started calls that follows their run time, and always counts them | 701 throttled on five cores: 76% and 95%, against 24% without it. 703 saturated: 85%. |
| **The same limit, only after work was wasted, and with slots that expire** | Kept |

The first limit had two faults, both found by reading. It refused every call after 5 s, so one client with a short timeout could make a
fixed number of slow clients fail for good. And calls that hang, as in a takeover, came to hold every slot. Now only calls that arrived
before a request was shed are refused early, and a slot expires after twice the target. A call outside an overload needs no slot, which also
lets the limit start from its minimum without waiting for the backlog. A list of calls that were about to time out became one comparison.

With expiry, the limit ran away: to 2,300 on draw 17 slow, with 3 s of queue in the scheduler. The scheduler serves its newest requests first
while clients time out, so half of the calls were fast, and each raised the limit by more than a late one lowered it. Growth is now a tenth
while slots expire.

| Draw, ten cores | With expiry | And cautious growth |
|---|---|---|
| 17 slow | 83% | 97% |
| 29 few-connections | 86% | 101% |
| 703 saturated | 96% | 98% |

Shares above 100% come from the closed loop that measures the capacity, which loses some operations to the same timeout.

## Small workers

I had assumed that the result held at any memory limit. At 64 and 128 MiB, three hard draws had 7, 26 and 38%.

| Change, draw 29 at 128 MiB | Useful | Resident, MB | Collections/s |
|---|---|---|---|
| None | 7%, 9% | 170 | 8 to 13 |
| A response batch sized by its content, and longer backoff after a refusal | 26% | 160 | 10 to 13 |
| And at most 128 waiting calls while the heap is full (not kept) | 69% | 150 | 8 to 22 |
| Instead, 32 MiB of room for garbage above the live heap | 112%, 101% | 180 | 1 to 1.5 |

- Each refusal took a pooled buffer of 256 KiB, and held it while its connection waited for a processor. That was 88% of all allocation.
- The router repeated a refused call from 2 ms on, 19 times in 2 s. Each worker refused 17,000 to 27,000 calls a second.
- Thousands of connections and calls need more than such a limit. The collector then ran continuously and freed nothing. Draws 701 and 6
  at 64 MiB now have 106% and 105%, at 160 MB resident as before.

A warm-up of 450,000 files on three workers of 64 MiB ran 60 collections a second, and a worker left the ring for slowness. Room for garbage
alone let the process grow to 210 MB: the collector had been the only backpressure. So a full heap now halves the admission limit, which replaces
halving the scheduler's queue. Without the room, the worker kept collecting 70 times a second after the warm-up, and served 1,170
operations per CPU-second against 3,670 with 8 MiB of it. The benchmark's warm-up now keeps retrying `SlowDown` while other callers make progress.

## What remains

- With fewer cores than the refusals and the generator need, throughput falls with the CPU that is left. Five cores gave 74 to 105% on five hard
  draws, and four cores 57 and 76% (701) and 74 and 92% (703), with no ring change.
- On five shared cores, before the changes for small workers, one run of draw 701 had a worker stall for over 3 s and be removed. In another,
  one collection of the generator took 12 s, and it counted 69% while the store was busy. I guess that both are the Go collector's termination
  on oversubscribed processors, and did not confirm it.
- On a store with a latency of 225 ms, about one request in 1,000 takes over 2 s by itself. With that client timeout a draw can
  miss "no error afterwards" by one error, and has such errors before the excess too (draws 16 and 17).
- A read whose version is cached and whose bytes are not takes no protocol event, and is not admitted. The scheduler's own newest-first rule
  remains for it.

## Hits that miss the lock

`sync-storm` had a p99 on the other prefix of 266 ms in one run, and 7 ms in the next; 7a75291 had 10.6 ms. The event loop is about 75% busy
there. A hit that failed to get the lock twice became an ordinary miss, behind all others, and in an overload it would have waited for admission.
Its last attempt is now an event that passes the queue. Two shorter runs had 5.5 and 6.5 ms, and I took the matter for closed.
Full runs then had 9 to 324 ms. These are p99s in ms on ten cores, each change on top of the last:

| Change | Runs | Finding |
|---|---|---|
| The event for a hit | 70, 9, 324, 113, 62, 108, 173 | Every slow run has its spike 25 s after the warm-up, when the other prefix's first views are merged. Its stats then miss until the new shares arrive, and wait in the busy event loop. `trimFloors` also held the lock for 70 ms. |
| Floors trimmed in batches; closed watches in no miss's search | 7.2, 15 | Repeated syncs had left about 13% of the profile in visits of the watch tree. |
| No spin of the event loop for delayed readers | 6.0, 7.6, 9.0 | The spin was a quarter of the loop's time. `listing-pressure` and a closed loop of 330,000 stats/s did not change. |

The review found two faults in these changes. Pages that were built in events delayed further pages, and starved peer messages for up to 840 ms
in a probe, so the loop still waits for listings. And one client with a short timeout could start an overload during a takeover, whose backlog was then refused;
admission now pauses until the epoch is settled.

## Calls that each have their own directory

Three new seeds of the suite at c3c2282 missed in two draws of twelve, both with a 2 s client timeout: 901 slow had 77 and 70%, and 903
saturated 55 and 64%. The draws that I had tuned on all passed, so they had hidden two faults.

| Change, ten cores | 901 slow | 903 saturated | 17 slow | 703 saturated |
|---|---|---|---|---|
| Each call changes the limit in proportion to its run time, and abandoned calls count | **39%** | 62% | 99% | |
| And the newest call goes first at every level of the flows (505468b) | 101% | 93% | 100% | 109% |

My first guess was the limit, which stood at 250 with 1.8 s of queue in the scheduler. A sync takes 2 ms and raised it by as much as a late read
lowered it, and a call whose client had left was no sample at all. Weighting fixed that, and replaced the rule of cautious growth. But the result
fell, because that long queue had been doing the real work: the scheduler served its newest requests first.

Admission itself chose the newest call only within the leaf flow. The suite's calls each have a leaf of their own, and above the leaves
the oldest call won. So every call started just before its client's timeout. The unit test had used one directory. With a million, the old code
has 1% of its capacity useful.

Noticed and left alone: a closed loop on a saturated store accumulates at one worker and in one directory, because each has an equal share.
With callers for half a second of the capacity, reads had a p50 of 27 ms and a p99 of 8.4 s, and 197 of 206 callers waited at one worker. With
a 2 s timeout, 3 to 18% of such a loop's operations fail. That is why a useful share can exceed 100%.

## The backlog that admission hid

Four more seeds at 505468b passed 15 draws of 16. In 907 saturated, without a client timeout, p90 was still 3.3 to 4.0 times normal 10 s after the
excess, in three runs. The scheduler's queue had filled before admission began. Admission then held the arrivals below the store's capacity, so the
scheduler saw no excess, and served its 1,800 requests at 100 a second. An overflow of admission's queue now counts as an excess there too, and the ratio
is 0.97 and 0.99. Six draws without a timeout on workers of 4 GiB passed, with ratios up to 1.78. In the one that I sampled, the queues were empty about 8 s after the excess.

## An order that sustained itself

The review of 505468b ([coherence-audit.md](coherence-audit.md), findings 10 to 14) showed that one abandoned call could make a closed loop fail
until its load ended. The newest calls went first, so the oldest timed out in the queue, and each timeout renewed that order. The worker also had
one client timeout for all access keys.

The order now needs credit, as in the scheduler. Only a call that was started too late, or refused, earns it, and only for its access key.
These are failed calls in the unit tests' model, which serves 200 a second, in 120 s after one abandoned call:

| Clients, timeout | 759be9e | With credit | And a first gradual release |
|---|---|---|---|
| 200, 2 s | 6,336 | 0 | 0 |
| 700, 5 s | 12,263 | 0 | 994 |
| 300, 2 s | 11,634 | 2,418 | 221 |
| 1,200 without one, beside a key with 15 s | 5,597 | 0 | 0 |

A later threshold for the order was my first idea. I dropped it unbuilt, because any stall would cross it and the order would again sustain itself.

The third row is probably a cycle: when an overload ends, all waiting calls start at once, run long after their wait, and start the next overload.
Raising the limit by a quarter per call until none waited reduced that, but made the second row worse. A slower release would cap slow calls for
half a minute. So I dropped it at first (d1bdc18): after a stall, loops whose latency is 63 to 75% of their timeout kept failing 1 to 20% of their calls in most runs.
Those at 60% or less all recovered within 4 s of the stall's end.

An overflow now sheds only the backlog of the refused call's top-level prefix, and a shed write releases its path at once. A full heap still stops
the limit's growth for 4 s (finding 13). The model's heap does not shrink with the limit, and a real one that stays full at 64 calls has no room for more.

### Many access keys, and the release

The next review found that d1bdc18 had moved the collapse one level up. Only keys had credit, so among hundreds of keys the oldest call always won:
27% of the model's capacity was useful with 500 keys, and 1% with 10,000. With credit at the root too, 56 cases had 89 to 100%.

A test of 100 one-client keys beside an excess with a 15 s timeout then failed 4,292 of their calls in a minute. I blamed the root's credit, and withheld it
when the backlog is one key's own. That changed nothing there (4,306). The cause was the release: the overload ended 4 s after the small keys'
last timeout, and thousands of the other key's calls started at once. So the gradual release is back, at an eighth per call, and an overload that resumes
during it keeps the limit. Resetting the limit had probably caused the first attempt's loss.

| Failed calls | d1bdc18 | 1b4b8d6 |
|---|---|---|
| 100 and 200 small keys beside that excess (with the root's credit) | 4,292 and 4,609 | 215 and 683 |
| 300 clients with 2 s, and 400 with 3 s | 2,418 and 1,519 | 264 and 111 |
| 700 clients with 5 s | 0 | **131** |

Left alone: 1,000 small keys, whose usual latency is 5 s, still fail 3,451 calls beside that excess. An overflow refuses every key's calls that have waited 4 s.
And 1,500 clients with a 10 s timeout still failed 650 to 730 calls more than a stall explains.

## A fair order that starved

One of three runs of `shared-limit` at d1bdc18 failed five reads, which had waited 18 s at a mean latency of 1.2 s. Every earlier series had passed, with a p99
near 6 s that I had not questioned. The callers accumulate at one or two workers (2,791, 1,211 and 0 in one sample), and there 400 directories have equal turns.
So each directory's queue is a random walk, and the longest are many times the mean. Failed requests in a minute, in the scheduler's model with three workers and 1,000 requests/s:

| Clients | 4,000 | 6,000 | 8,000 |
|---|---|---|---|
| Before | 12 | 129 | 526 |
| The oldest gets every eighth turn after 9 s | 1 | 69 | 192 |
| Every second turn | 2 | 112 | 600 |
| Every eighth, and it stays the oldest when it returns for a new token (3885690) | 0 | 0 | 1 |

## Calls that are always slow

The review of 1b4b8d6 found that the release could fail to end. Calls of 0.5 s at any concurrency hold the limit at 64, their backlog timed out during
the release, and that renewed the overload: 4 to 31% succeeded in the model. Since e8f7569, a limit at its minimum ends with the overload, as it did before.
The review's open loops up to 900 calls/s and closed loops up to 4,000 clients are back at 97% or more. The 100 and 200 small keys still fail only 214 and 680 calls, and
the 1,000 fail 4,566. A listing's target now follows the latency of pages, which is the likeliest cause of such calls. The emulator's defaults leave it at 400 ms.

**Open:** 1,500 such calls a second overflow the queue within the first 4 s, and 5 to 9% succeed for as long as that load lasts. It is as old as the fixed
target, and was seen only in the model. The target would have to be learned from the run time at the minimum limit. The backlog from before an overload
inflates that sample, so it needs a probe like the scheduler's.
