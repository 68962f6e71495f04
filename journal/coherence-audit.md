# The audit after directory-based coherence

This repeats [the promise audit](promise-audit.md) on the new metadata protocol, witness leases, store scheduler, mount write path,
write expiry, read guard, P6 and Python package. The auditor is a model that wrote none of them, apart from the fix in finding 1.

## Promises and checks

| Promise | Check |
|---|---|
| P1 to P5 on every interface | Every scenario has S3 at each worker, Go and Python. `-all-interfaces` adds a gateway, the CLI and two mounts. |
| The same when a worker is cut off | `-partitions`: full, from peers only, and one-way |
| P6: first lookups, first listings, markers | New directories in every scenario. `pipelines` adds rewritten markers and new keys among range-synced ones. |
| An abandoned write expires | `pipelines`: about 13,000 a run, each followed by another write |
| A late discovery mixes no file, and the next attempt is not refused | `pipelines`: about 1,700 pairs of ranges a run |
| Delays per fault, no healthy worker removed, damaged disks | `TestLongRun` |
| 39ab335's clients and data work, and its workers never serve beside new ones | See Compatibility |
| Copy then remove, mount locks, table scans, zones, slow workers, TLS, growth of resources | Not covered here |

## Results

`go run ./test/audit -scenario ...`, three at a time on 12 cores each of a machine with a load average of 45 to 290. An observation is
one key in one answer. **None of these runs had a violation.**

| Commit | Arguments | Observations | Slowest Go read, s |
|---|---|---|---|
| 5bf02db | `general -all-interfaces` | 1,884,335 | 15.2, with all workers killed |
| 5bf02db | `takeover -all-interfaces` | 8,648,190 | 8.0, with a starved worker |
| 5bf02db | `overlap -workers 5`, with and without `-all-interfaces` | 5,449,084 and 5,482,694 | 3.0 and 3.1 |
| 5bf02db | `rolling -all-interfaces` | 1,311,602 | 1.7 |
| 5bf02db | `ordered` | 578,084 | 2.7 |
| 5bf02db | `prefixes` | 1,433,946 | 2.3 |
| 5bf02db | `pipelines -all-interfaces -partitions` | 816,780 | 12.2 (finding 3) |
| 5bf02db | `pipelines -all-interfaces -staleness-bound 8s` | 816,645 | 2.3 |
| 784e169 | `general -all-interfaces -duration 100s` | 1,628,248 | 4.9, with the store paused |
| 784e169 | `takeover -all-interfaces -partitions -duration 100s` | 3,987,712 | 2.4 |

`verify` with a gateway and a mount checked 550,986 requests on 784e169 through kills and pauses, and `TestLongRun` 362,902 on 5bf02db,
in three parts of 70 s. Two runs on 5bf02db were void because a port was in use.

The plain staleness bound remains the least sensitive check: against 3/4 of it, `takeover` and `overlap` have no violation.

## Findings

1. **A miss waited for one view after another (fixed).** Under a directory that is listed while it changes, reads took up to 7 s
   without a fault and 12.5 s in `rolling`. The first `pipelines` run failed with 30 reads whose step had used up its 45 s.
   A deadline (6d14c75) left the mean miss in `TestLongRun` at 1.0 s. A miss now waits for one listing at most. Never waiting for a listing's
   dirty range failed `TestCostOfHotTableAfterCrashes`; never waiting for any took four times the LISTs. The same rule for pages gained nothing.
2. **`TestLongRun` fails its delay limits (open).** On 5bf02db, listings took 2.02 to 2.18 s in three of four crashes (limit 2 s), 3.07 s in
   the pause and 3.76 s in one partition (3 s). Unchanged keys waited 5.3 s in a store pause of 5 s (1 s). It had no violation and removed no healthy worker.
   39ab335, at a load average of about 40, took 0.7 to 0.9 s, 2.0 s and 0.12 s for crash, pause and store pause, and its closed loop completed
   about ten times the reads. By the event counts and the code, overlapping listings conflict on their whole extents, because only an entry
   excuses an equal version. Unchanged keys are then left without a source. See [overlapping-listings.md](overlapping-listings.md).
3. **A worker that could not receive from its peers delayed reads for the whole 12 s,** once, at a load average near 280. The documents allow
   that after the removal of workers that were only late. Whether that was the cause was not examined.
4. **Mount reads are slower than Go reads in faults:** 16 s against 1.7 s in `rolling`, and 17.7 s against 3.0 s in `overlap`. Half of them use the mount
   that also unlinks in the same directory, which is the likely cause. Whole listings in `rolling` took up to 13.5 s.
5. **A worker's restart mixes the ranges of its own S3 clients,** 31 to 40 times a run, and never through the gateway. That is a documented limit.
   The new check first lacked it and failed; it now excuses only an endpoint whose process exited between the ranges.
6. **`malformed HTTP response "HT"` is a worker killed after its confirmation probe,** which sends those two bytes. Against a mock, the AWS CLI, s5cmd and
   pyarrow retry it. rclone with `--retries 1` retries a plain EOF, but not this.

## Compatibility with 39ab335

| Check | Result |
|---|---|
| Its `up` directory under 9283f0f: ring, disk tiers, pins, store, an open upload, a listing token | Equal listings and bytes; 228 MiB read without a GET or HEAD |
| Its audit and Go client, workers of 1ba5be0 | 3,546,973 observations, no violation; it exits with 1 for an event that no longer exists |
| Its gateway, CLI and mounts in `takeover`, workers of 1ba5be0 | 6,208,237 observations, no violation |
| Its `verify`, gateway and mount under faults, workers of 9283f0f | 364,537 requests, no violation; it counts the read guard's 412 as an error |
| `TestUpgrade` on 5bf02db | Passes |

## Changed tests

Old forms of the simulator's and the overload tests were run on the new code. The others were read.

| Change | Verdict |
|---|---|
| A crash takes 12 HEADs; a cold listing in a crash 1.1 s; the overload test's seed and duration; the suspended owner; a stat at a new owner; a listing during a revocation | Weaker or deleted, yet still met. Restored. |
| Takeover after a crash 0.8 to 1 s, after silence 1.8 to 2.2 s; 6 more links per worker, of membership only | Weaker, and the old limits fail |
| Jobs that sync and list: 30 to 60 LISTs (53 measured); a drifting stampede: 1.5 to 1.75 per page (1.505) | Weaker, and the old limits fail; stricter in latency |
| Messages for one path: 0 to 4, now 8 to 10; no count of revocations of a dirty key; no check of each share's order | Weaker; the protocol differs |
| A direct rewrite of attributes within a second has only P3; readers share a mount's open file; `verify` repeats refused deletes | They follow documented changes of behavior |
| The overload test and the scheduler's capacity tests skip the race detector | Weaker |
| HEADs of a refresh as a mean of eight seeds | The old form passes too |
| Broken caches confined to one promise's keys; the read guard's cases share a cluster | As strict |

A write that is shed or unavailable before any rejection skips its sync. Reading found no fault: it was not applied, and shows nothing.
