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

## The final audit

Of `208dc61`, by a model that wrote none of the product. Each run had 12 cores to itself. [final-fault-runs.md](final-fault-runs.md#after-admission) has the fault suite and the simulator.

### Further promises

[The table above](#promises-and-checks) still describes the coverage of `docs/consistency.md`. These are the rest, and those of `docs/overload.md`.

| Promise | Check |
|---|---|
| P1 to P6 hold while calls are refused, and a write that got 503 was not applied | `overload`, with kills, a pause and a stop during the refusals |
| Reads through the Go client do not fail when workers do | Every scenario but `general` and `overload`. The audit prints delays and limits none; `TestLongRun` does. |
| The excess fails with `SlowDown`, and the cluster recovers | `overload` prints the errors, and requires only that the final read of every key succeeds |
| Hits are exempt; access keys get equal shares; no refusal in a takeover; the bounds of 4 s and 18 s | Not in the audit. The unit tests of `admission` and `scheduler`, and the benchmarks, cover them. |
| A failed multipart completion (409), custom markers, equal fingerprints, a duplicate worker ID | Not in the audit |

### Runs

`go run ./test/audit -all-interfaces -scenario ...`, for 170 s each. **None had a wrong answer.**

| Arguments | Observations | Violations | Slowest Go read, s |
|---|---|---|---|
| `general` | 3,453,064 | 0 | 14.4, with all workers killed |
| `takeover` | 12,838,077 | 0 | 5.9, with a starved worker |
| `overlap -workers 5` | 7,142,936 | 0 | 2.8 |
| `rolling` | 1,793,374 | 0 | 1.8 |
| `ordered` | 578,113 | 0 | 2.6 |
| `prefixes` | 1,845,186 | 0 | 2.7 |
| `pipelines -partitions` | 816,940 | 0 | 4.1 |
| `overload` | 1,426,898 | **Failed:** 2, of availability (findings 7 and 8) | 27.1 |
| `overload`, without `-all-interfaces` | 1,842,797 | 0, with 14,683 refused calls | 27.9 |
| `overload`, with the corrected audit | 1,985,544 | 0, with 20,262 refused calls | 27.5 |

Against 3/4 of the staleness bound, `takeover` and `overlap` again have no violation. The other scenarios have up to 70.

### Findings of the final audit

7. **The audit counted a documented refusal as a failure (corrected).** Two deletes through the gateway got the read guard's 412 before the first fault.
   It is now excused only for a delete of a key that a direct write has overwritten. The record must still show that the delete was not applied.
8. **With `-all-interfaces`, `overload` caused no refusal (corrected).** Writes on the mount queued on one directory's lock for up to 182 s, and took all
   2,000 slots of the open-loop jobs. Those jobs now avoid the mount and the CLI, which the closed-loop clients still use. The auditor wrote both corrections,
   so they need another's check.
9. **An open for writing fails with `ESTALE` if it queues for longer than the mount's `--timeout` (open).** 757 did in the failed run. The kernel makes two attempts,
   and each takes the directory's lock. The reservation of the first expires while the second waits. To reproduce it, hold each HEAD for 200 ms and overwrite 12 uncached
   files of one directory at once: 7 fail with `--timeout 1s`, and none with 30 s. Nothing is stored. A longer reservation would only move the limit.

Finding 4 remains: mount reads took up to 16.7 s in `rolling` and 11.3 s in `overlap`.

### Reviews

| Change | Verdict |
|---|---|
| R9: a finished first round replaces the recall from every member (`d5bc5ae`) | Safe. A departed holder granted its last share before its departure, to a worker that already shared the view's directory and its ancestors. So a later publication there finds that worker, and the revocation also supersedes a fetch in progress. |
| Its mutations | Three conditions had one. The two that the view covers the names had none. Each now has a mutation and a script, which violates P2 without it. By reading, the test of the round's own directory is only conservative, so it has none. |
| The partitions identify a restarted worker (`3b559ad`) | At least as strict. Limits, schedule and load are the same. Connections that were taken for a client's, and so passed a partition, are now blocked. Nothing asserts that a partition removes its worker. |
| Floors are trimmed in batches (`93acb02`) | Correct. A floor that waits for the next batch stays exact, and one timer is set while any remains. |
| `openWatchTree` (`8666a1b`) | Correct. Its three readers need a replica or a live watch, and a closed watch is neither. Rounds and recalls still use the full tree. |

The last two now have unit tests, which caught all of seven edits to that code.

The author of the product read 6ee841f, which corrects the overload audit. It excuses only `ObjectChanged` on a delete whose key had a direct overwrite, as
`docs/clients.md` specifies. The mount and the CLI still serve two of the scenario's five groups. So it is as strict about answers as before.

## The last two admission changes

A model that wrote neither reviewed `505468b` and `759be9e`, and ran `go run ./test/audit -scenario overload -all-interfaces` once on `e85f552`, which has
the code of `759be9e`. It shared 14 cores with the scratch tests below. **No violation of P1 to P6** in 1,877,422 observations, with 18,039 calls refused by
admission; clients recorded 7,478 refused writes. The slowest Go read took 26.5 s. Against 3/4 of the staleness bound there were 14 violations.

Reading found no wrong answer and no deadlock. Admission's mutex is taken before the scheduler's, whose only callback sends on a buffered channel. Ring
requests use another client, without a scheduler. A write is shed only before an attempt is sent, and a failed sync after an applied write is a 500.

The findings are of availability; [admission.md](admission.md#an-order-that-sustained-itself) has the fixes. They come from scratch tests on the unit tests' models, not from a cluster. The admission model serves 200 calls/s,
and each of its runs took 120 s of virtual time, with a directory per call. With one directory, the code before `505468b` has findings 10 and 11 too.

10. **One abandoned call can make a fixed set of clients fail until their load ends.** 200 closed-loop clients with a 2 s timeout have a latency of 1 s and no
    failure. After one abandoned call of another access key, 6,336 of 30,496 calls fail; before `505468b`, none. The newest call goes first from a quarter of the
    timeout on, so the oldest time out, which extends the overload. With `isLate` always false none fails. With 300 clients about 2,500 calls fail even then,
    as before `505468b`, and 11,634 now.
11. **Another access key's long timeout gets a fixed set of clients refused.** 1,200 clients without a timeout wait 6 s each. Beside one hanging call a second with
    a 15 s timeout, 5,597 of their 30,782 calls are passed over for 18 s and refused. None is before `505468b`, or with `isLate` always false. `clientTimeout`
    is one value per worker, and the unit test tries only 1 s.
12. **An overflow of admission's queue sheds the backlog of every prefix and access key (`759be9e`).** 900 closed-loop clients on a prefix of 100 requests/s wait 9 s,
    and none fails. One `RecordExcess` fails 499 of their requests, and one a second for 30 s fails 2,990. Writes and transfers have the same counts, although
    admission exempts multipart steps. `docs/overload.md` states this bound.
13. **A full heap now stops all growth of the limit for 4 s (`505468b`).** With a full heap every 3 s, 2,000 clients complete 40,336 calls of 100 ms in a minute,
    against 1,081,535 before. None is refused. The model's heap does not depend on the limit, so this overstates the cost.
14. **A shed or unavailable write keeps its path's lock until that expires (`9dcd3d5`).** Only the sync step unlocks, and such a write skips it. The next write of the
    path takes 1.0 s, against 12 µs after another error.
