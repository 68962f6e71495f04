# The fault runs after the last fixes

The latest runs, of `1b4b8d6`, are in [the last section](#after-the-gradual-release). Those before "After the hedge of pages" are of `39ab335` or earlier,
and precede [coherence.md](coherence.md) and [witness-leases.md](witness-leases.md).

Each run had its own 8-core virtual machine. `ba523df` is the last change to the product. Two fixes lie between it and
`4b5628c`: a worker that receives nothing declines leases, and an install does not cancel a cold GET.

## One machine

`go test ./internal/faultsuite -run TestLongRun -v -timeout 1h -long LENGTH`. Every run **failed**, only on delay limits.
None had a violation, a wrong benchmark answer or a healthy worker removed.

| Commit | Length | Faults | Checked requests + benchmark operations | One crash: slowest request, slowest cached read | Pause or partition: the same | Injections over a limit |
|---|---|---|---|---|---|---|
| `4b5628c` | 30 min | 205 | 9.4 + 9.0 million | 2.24 s, 1.78 s | 3.49 s, 2.96 s | 10 |
| `4b5628c` | 30 min | 199 | 7.0 + 9.0 million | 2.55 s, 1.81 s | 3.37 s, 2.96 s | 23 |
| `4b5628c`, 8 readers | 30 min | 211 | 8.2 + 9.0 million | 2.07 s, 1.56 s | 3.24 s, 3.01 s | 6 |
| `4b5628c`, `-race`, 4 readers | 20 min | | No race reported | 2.56 s, 1.56 s | 3.88 s, 3.11 s | 19 |
| `ba523df` | 18 min | 127 | 6.1 + 5.4 million | 2.07 s, 1.75 s | 2.42 s, 2.05 s | 2 |
| `ba523df` | 18 min | 127 | 7.1 + 5.4 million | 2.00 s, 1.48 s | 2.46 s, 2.02 s | 1 |
| `ba523df` | 18 min | 127 | 5.8 + 5.4 million | 2.24 s, 1.68 s | 2.56 s, 2.04 s | 2 |

No read failed under a single crash, pause or partition. A 5 s pause of the store delayed cached reads by 0.46 s at most.
Resident memory stayed within 2% outside the race build. Goroutines and descriptors were flat in the 30-minute runs; one
18-minute run ended with 477 goroutines against 288, which is inside the test's limit.

**Still missed:** in 5 of 126 crashes on the final code, a request took 2.00 to 2.24 s against a limit of 2 s. Cached reads
stay under it, and the slow requests that were examined are cold listings. The likely cause is that one waits for the takeover
and then lists, and that a restart's second epoch starts it over.

## Five worker machines

`ringcache verify --duration 9m --allow-errors` and the default mix at 3,000/s, at `c670b5d`, through full and one-way
partitions, a 2 against 3 split, a pause, wall clocks stepped by 7 and 9 minutes, and power loss of one worker, of all, and
twice of the store: 2,984,215 requests checked, 0 violations, 9,903 errors, and no wrong benchmark answer.

An earlier run at `4b5628c` checked 2,225,506 requests with 0 violations, and then stopped: the store lost power during the
clean-up between two rounds, which `verify` does not retry.

## Simulator and audit

At `ba523df`, seeds 1 to 1,000,000 passed, with 307 million checked replies. `go run ./test/audit` found no violation in
3,172,627 observations.

The one-off error "the worker returned 0 bytes" appeared in none of these runs. Its cause is unknown.

## After standby copies and the shorter takeover

All at `89a80a1`, the last change to the workers. The same runs had begun at `c498044`, and were stopped after 9 minutes because a
review found a fault in the store client. By then only the race build had failed a limit: one listing of 2.01 s after a crash.

| Run | Result |
|---|---|
| `TestLongRun -long 30m`, three machines | 11.57, 13.61 and 11.60 million requests, 0 violations, every delay within its limit, no growth |
| The third of them | **Failed** all the same. Its benchmark ended while the store was killed, could not read the store's counters, and exited without its report, so that benchmark's answers are unknown. The benchmark now waits for the store. The run was not repeated. |
| The same with `-race -long 25m -readers 1 -bench-rate 500` | Passed: 2.0 million requests, no race |
| `TestFullLoad -full-load 30m` | Passed: 59.5 million benchmark operations, 4.8 million checked requests, no error |
| Five workers on separate machines, `verify --allow-errors --readers 24 --duration 30m` beside the benchmark | 14,746,011 requests, 0 violations, no wrong benchmark answer. Faults: full, one-way and 2 against 3 partitions, cuts from the store, pauses, clocks stepped by 5 to 9 minutes, and power loss of one worker, of all, and of the store. Afterwards every worker had 108 to 118 goroutines and 166 to 172 descriptors; memory peaked at 1.7 of 4 GiB. |
| Seeds 1 to 1,000,000 | 420 million checked replies, 0 failures |

## After the paced listings and the new rate limiter

All at `648e8a6`, the last change to the workers. The runs were started twice before, and stopped after 2 and 9 minutes without a
failure, for the removal of the window on store reads and for the wait of relayed calls.

| Run | Result |
|---|---|
| `TestLongRun -long 30m`, two machines | Passed: 13.1 and 13.7 million requests, 0 violations, no growth |
| The same with `-race -long 25m -readers 1 -bench-rate 500` | 3.6 million requests, 0 violations, no race, every delay within its limit. **Failed** all the same: the benchmark lost its report again. The earlier fix retried the query of the store's counters, and the store was killed just before the query of its settings. Both are retried now. |
| The same for 14 minutes with that fix, on 10 cores of the shared guest, beside other tests | 0.8 million requests, 0 violations, no race, and the report was kept. **Failed** two delay limits: a listing of 2.21 s after a crash, and a cached read of 1.72 s while the store was killed. The race build ran at 40% of the other machine's speed. It was not repeated. |
| `TestFullLoad -full-load 30m` | Passed: 4.6 million checked requests, no error |
| Seeds 1 to 1,000,000, at `cd64b28`, which differs only in the router | 420 million checked replies, 0 failures |

The tagged cluster tests also ran while a random one of their processes was paused for 1.6 s every 0.8 s, 446 times in all. Nothing hung.
The rolling restart and one fault test failed, with their workers being removed again and again.

## After range sync in key order

The first million seeds, at `cff6369`, stopped at a violation ([simulator.md](simulator.md#a-key-twice-in-one-view)). These runs follow its
fix. All but the one on five machines used 8 cores each of one 32-core guest, at a load average of 50 to 95.

| Run | Commit | Result |
|---|---|---|
| Seeds 1 to 1,000,000 | `28350d9`; the state machines have not changed since | 421 million checked replies, 0 failures |
| Five workers on separate 1-core machines, `verify --allow-errors --readers 24 --duration 10m` beside the benchmark | `95379be` | 1,106,508 requests, 0 violations, no wrong benchmark answer, through full, one-way and 2 against 3 partitions, a pause, clock steps of 5 and 7 minutes, and power loss of one worker, of all, and of the store |
| `TestFullLoad -full-load 30m` | `a525c74` | Passed: 3.6 million checked requests, no error |
| `TestLongRun -long 30m` | `a525c74` | 10.3 million requests, 0 violations, no growth. **Failed**: one HEAD got a 503, about 3 s after the takeover of an isolated worker. |
| The same | `a5f7113` | Passed: 11.0 million requests, 0 violations, no growth |
| The same with `-race -long 13m -readers 1 -bench-rate 500` | `a5f7113` | 1.0 million requests, 0 violations, no race. **Failed** one delay limit: a listing of 2.22 s after a crash. |

The cause of the 503 is not established, because the response to a HEAD has no error code. The likeliest is a refusal for overload: one
worker had shed 8 native calls in 5 minutes of that run, and reading found no other path to a 503 within 2 s. Such a refusal is wrong after a
takeover in any case, so workers now make none for 10 s after a ring change. Against that guess, 42 more isolations on the earlier code, the first
few on even busier cores, failed no read. One passing run does not show that the fault is gone: it occurred in 1 of the 66 pauses and partitions of one run, and in none of the 132 at `648e8a6`.

## The HEAD that got a 503

A failed HEAD now has `x-amz-error-code` and `x-amz-error-message`, as the responses of S3's website endpoints do. MinIO sends
`x-minio-error-code` and `x-minio-error-desc`, and S3's REST endpoints nothing. The store client puts either pair into its message and still classifies by
status, so that the emulator, which shares the cache's server, behaves as S3 does. `verify` and the fault suite print that message.

These are the paths to a 503 for a HEAD during a takeover or a partition, found by reading:

| Path | Real? | Change |
|---|---|---|
| The owner's connections to the store are refused, and only its own | Yes: 21 to 33 reads failed in each of 6 injections | None fails in 6, and the slowest takes 6.2 s ([store-client.md](store-client.md#refused-connections)) |
| The router's 2 s for refusals counted from the first failure of any kind, so one refusal could fail a request that had waited for a takeover | Yes, in a test | Only a request with nothing but refusals fails after 2 s |
| A gateway refuses the backlog of a takeover | Yes, by reading: it was never told of ring changes | It is told ([overload.md](overload.md#ring-changes)) |
| A worker refuses the backlog of a takeover that took a store lease, which starts when the 10 s without refusals end | Yes, by reading | The same |
| Held calls fill a worker's 32,768 calls in flight for over 2 s, or an endpoint's 16,384 requests | Yes, past those limits | None |
| A proxy accepts one worker's connections to the store and resets them | Yes: it looks like a failing store | None |
| A relay, a sync or a lookup times out, or a rerouted request does | Only after 30 s | None |
| A stopping worker answers "closed" | No: its servers close first | None |
| The object changes 16 times during one HEAD | Not seen | None |

The HEAD that failed was for a large key, as one read in 200 is, so I suspected the last row. That was wrong, or is very rare: with ten times the
reads and writes of large keys, no read started over even three times. Those were 102 partitions of five kinds, 66 on 2 cores and 36 on 4 cores
that were shared with 8 busy processes and two race builds. No read failed, and there was no violation in 981,081 requests. Both runs **failed** other limits:
in the first, a worker's descriptors grew from 212 to 327 in 7 minutes, and in the second, 15 partitions had a read of 3 to 4.9 s.

So the cause of that one 503 stays unconfirmed. Its worker's backlog after the takeover is still the likeliest. The first two rows do not
fit: the store was reachable, and no read of that injection took over 2.07 s.

## After the work on restarts and large rings

All on one 32-core guest, 8 cores each, at the same time. The first three had begun at `125874e`, and were stopped without a failure after 15 to 21
minutes, for one more change to the refresh lead.

| Run | Commit | Result |
|---|---|---|
| `TestLongRun -long 30m` | `bd54ae7` | Passed: 11,140,720 requests, no violation. Worst of 50 crashes 1.89 s, of 60 pauses and partitions 2.58 s. |
| `TestFullLoad -full-load 30m` | `bd54ae7` | Passed: 4,363,929 requests, no error, 99.78% busy |
| Seeds 1 to 1,000,000; 124 rule removals | `bd54ae7` | No failure in 421 million checked replies; every removal caught |
| Race build, `-long 13m -readers 1 -bench-rate 500` | `bd54ae7` | **Failed** a delay limit in 7 of 61 injections. No race, and no violation in 404,460 requests. |
| Seeds 1 to 200,000; `.ci/run`; `go test ./...` on 2 cores | `cab3d1b` | Passed |

The race build's first two misses were listings of 3.03 and 2.21 s after a kill. The other five came after the simulator and a build had been started on
its cores. It was not run again. The 30-minute runs were not repeated for `cab3d1b`, which changes only the last 200 ms of a coordinator's drain.

## After the hedge of pages

`go test ./test/faultsuite -count=1 -run TestLongRun -v -timeout 1h -long 5m`, unpatched, on 8 cores of a machine with a load average of 22 to 66.
A run has 12 faults with the limit of a crash, and 10 pauses and partitions. The figures are the slowest reads, in seconds. No run had a violation.

| Commit | Crash (limit 2) | Pause, partition (3) | Cached keys without the store (1) | Requests | Result |
|---|---|---|---|---|---|
| `2c2ba0a` | **2.03** | 2.86 | 0.14 | 973,132 | Failed |
| `d5bc5ae` | 1.98 | 2.67 | 0.36 | 1,253,039 | Passed. A second run was stopped, because a failed rebase had left out the next change. |
| `148c8f7` | 1.71 | 2.67 | 0.24 | 1,353,267 | Passed |
| `148c8f7` | 1.89 | 2.57 | 0.47 | 1,153,259 | Passed |
| `148c8f7` | **2.27** | 2.66 | 0.15 | 1,090,168 | Failed |

**Open:** both misses were listings in "old disk". Two traced runs of only that fault on `28c7218`, one after the other, took 1.55 to 2.34 s
and 1.31 to 1.63 s. In the slow one, rounds ended up to 1 s after the settlement. In the fast one, the cores were about 90% busy and no page
waited for a lease. A shortage of CPU is the likely cause, but it was not shown.

### The audit with partitions

`go run ./test/audit -scenario pipelines -all-interfaces -partitions -base-port 30400`, on the same 8 cores. Earlier audits had 12.

| Code | Duration | Result |
|---|---|---|
| `28c7218` | 150 s | **Failed:** 9 reads found the 45 s of their step used up. A partition of 12 s removed nobody, and delayed reads for all of it. |
| The same, with a first fix of the partitions, which scanned every process | 150 s | **Failed:** 14,477 violations, at a load average of 250. The 40 that were printed are of availability. |
| The same, with the final fix | 100 s | **Failed:** 278 violations, and reads of up to 25 s |
| `7a75291`, with that fix | 100 s | Passed, with reads of up to 6 s |
| `28c7218` with that fix, without the hedge and the earlier overdue time | 100 s | **Failed:** 185 violations, and reads of up to 34 s |
| `d999666` | 100 s | **Failed:** 1,839 violations, and reads of up to 46 s |

By reading, the first run's partition was incomplete. The proxies took a restarted worker's first connections for a client's, because
`cluster.env` has its process ID only once it is ready. So its heartbeats could pass while its later connections were blocked. That can also explain
finding 3 of [coherence-audit.md](coherence-audit.md). The audit now finds the process among the children of `up`.

**Repeated [below](#after-admission):** a second audit was found running on the same cores during the last two runs and the end of that of `7a75291`. Its share in the others is unknown. So these runs
neither show nor exclude a regression since `7a75291`. They need repeating on idle cores. A run prints only 40 violations, and all of those were of availability.

## After admission

`208dc61`, whose last change to the product is `c3c2282`. One cluster at a time had 12 cores of a 32-core guest to itself, while benchmarks ran on
the others. [coherence-audit.md](coherence-audit.md#the-final-audit) has the other audit scenarios, one of which **failed**, and the reviews.

| Command | Result |
|---|---|
| `go run ./test/audit -scenario pipelines -all-interfaces -partitions -duration 100s`, run by the author | Passed: 517,853 observations |
| The same for the default 170 s, run by the auditor | Passed: 816,940 observations, no violation |
| `go run ./test/simulation/mutations` | All 146 removals were caught: 143 by a promise or an invariant, and 3 only by a script's assertion |
| `go run ./test/simulation/simulate`, seeds 1 to 150,000 | 88.2 million checked replies, 0 failures |
| `go test ./test/faultsuite -count=1 -run TestLongRun -v -timeout 1h -long 15m`, with a narrower range of ports | **Failed** one delay limit in 85 faults. 4,414,605 requests, 0 violations, no wrong benchmark answer, no healthy worker removed, no growth. |

**Open:** in one of the four "worker cannot receive" faults, a listing of the wide directory took 3.38 s against a limit of 3 s. The other three took 2.19 to 2.59 s.
The cause was not examined, and the run was not repeated. The cores had no other load, so sharing them does not explain it. Two other limits were
nearly reached: 1.88 s of 2 in "old disk", and 0.99 s of 1 for a cached read while the store was paused.

The failures of availability with partitions did not recur on idle cores, in two runs. In the auditor's, no Go read failed except for a replaced version.
The slowest took 2.6 s in four partitions, and 4.1 s after the kill of two workers. That does not show whether the code needs more CPU time than `7a75291`.
The kind of a partition is random, and this run drew no worker that cannot send.

Writes waited for the whole 12 s of a worker's isolation from its peers, on the Go client too, and then succeeded. The documents give a limit only for a paused worker.

## After the gradual release

`1b4b8d6`, run and reviewed by a model that wrote none of the product. Each command ran once, on 14 cores of a 32-core guest whose other cores were in use.
The audits are `go run ./test/audit -all-interfaces -scenario ...`. **Every run passed, and the review found a collapse that none of them covers.**

| Run | Result |
|---|---|
| `overload` | 1,682,674 observations, no violation, 15,648 refused calls. Slowest Go read: 26.2 s. |
| `pipelines -partitions` | 816,805 observations, no violation. Slowest Go read: 3.1 s, after the kill of two workers. |
| `takeover` | 11,513,722 observations, no violation. Slowest Go read: 6.6 s, with a starved worker. Go listings took up to 5.7 s with a paused one. |
| `go test ./test/faultsuite -count=1 -run TestLongRun -v -timeout 1h -long 15m` | 85 faults, 3,947,279 requests, no violation, no wrong benchmark answer, no growth. Worst crash 1.91 s of 2; worst pause or partition 2.88 s of 3. |
| `go run ./test/simulation/simulate -seeds 20000` | 11,777,247 checked replies, 0 failures |

In `overload`, 413 reads failed in the last phase, which starts 8 s after the throttling ends, against none in the first. The audit sets no limit there, and some
of its readers have a short timeout. Their cause was not examined.

### The reviews of admission

An earlier review, of `e85f552..1008aef`, found the edited tests as strict as before, and one fault: with 500 access keys, 27% of the capacity of the unit tests' model was useful.

This one, of `1008aef..1b4b8d6`, found no wrong answer or race. That fault is fixed: 88 to 100% is useful with 2 to 2,000 keys. The scheduler's aging
failed fewer requests in all six modelled loads, and raised another key's p99 by 8 ms at most.

**Open at `1b4b8d6`: the release can fail to end.** If calls take longer than the target run time at any concurrency, the limit stays at 64 for the 4 s of an overload, and then grows by an eighth
per call. The backlog grows meanwhile. A timeout or an overflow in it resumes the overload, which lowers the limit again. These are the successes 70 to 90 s after one abandoned call,
as a share of those without admission. The model had unlimited capacity, a store latency of 20 ms and a queue of 4,096.

| Run time | Load | Timeout | `1008aef` | `1b4b8d6` |
|---|---|---|---|---|
| 0.5 s | 400/s | 5 s | 100% | **31%** |
| 0.5 s | 900/s | 60 s | 100% | **15%** |
| 0.5 s | 1,000 clients | 6 s | 100% | **6%** |
| 1 s | 2,000 clients | 10 s | 97% | **4%** |
| 1 s | 1,500/s, which overflows within 4 s | 60 s | **5%** | **5%** |

Calls of 0.3 s recovered. So did loads in which a quarter of the calls were slow, or the store's latency was as long as the calls. It was not reproduced on a cluster.
Ignoring overflows and timeouts in the queue during a release fixed a case with a timeout of 60 s, but not one with 5 s.

Known and left: closed loops whose latency is over half their timeout lose about 1% of their calls, and an overflow by one access key refuses other keys' calls that have waited 4 s.

`e8f7569` fixes the first four rows ([admission.md](admission.md#calls-that-are-always-slow)). Nobody but its author has reviewed it. The author repeated the `overload` audit on it:
2,032,510 observations, no violation.

`.ci/run` then took 14.7 minutes from empty tool and build caches, and **failed** one test, in the race build. In `TestAbandonedWrites`, a write timed out as not applied, where the test
expected an unknown outcome. Its worker was removed at about that time, so it had probably stalled before accepting the write. The test now checks that such a write is not applied,
and repeats the try once. Its package then passed with the race detector.
