# Verdicts on the limits and failures that were on record at 64f86ac

**Found by** a reading of the manual and the journal. The first 15 rows are limits that entered the manual after a failed run or a change of design. The others are failures and gaps from the journal.

For a fixed row, the named file has the cause, the fix and the tests. A known issue names the test of its row in the README, and what a partly fixed row leaves has one too.
One "without a test" is a rare failure that no run has reproduced or ruled out. "Unverified" is a gap in the evidence, with no observed failure of the present code, which stays open.
"Not rerun" means that the case was not run for this table. A rerun is one run of `bee29c9` or a commit just before it, on three cores of a busy machine, which the workers shared with
the emulator and the load. Other figures come from the named files and from the earlier records.

| Limit or failure | Verdict | Evidence |
|---|---|---|
| Listings of a busy directory take a second longer in a fault | Known issue | `TestKnownIssueCrashWithoutSpareCPUExceedsTheDelayLimit`. They were within the limits in the last two [long runs](miss-waits-for-overlapping-listings.md#the-long-runs), but not beside a busy process on each core. |
| After a crash, reads also wait for the store | Known issue | `TestKnownIssueRingChangesAtPeakLoadCostThroughput`. Lost bytes and metadata return at the store's rate, which took up to 11.5 s on 100 machines. In a rerun that killed 10 of 30 workers at 2,000 operations a second, the slowest read took 1.8 s, and 2.7 s on a mount. |
| After a zone's loss, a read that has waited 18 s fails | Known issue | `TestKnownIssueRingChangesAtPeakLoadCostThroughput`. The bound on the wait for the store is unchanged. No read came near it in that rerun. |
| A zone's loss delays reads for tens of seconds | Known issue | `TestKnownIssueRingChangesAtPeakLoadCostThroughput`. It was seen on 100 and 300 workers, at rates that one machine cannot offer. |
| A write at a cut-off worker waits for the partition to end | Known issue | `TestKnownIssueWriteAtCutOffWorkerWaitsForThePartition`. It fails after 30 to 36 s, with an unknown outcome ([write-at-a-cut-off-worker.md](write-at-a-cut-off-worker.md)). |
| A takeover takes 2 s, and up to 12 s after premature removals | Known issue | `TestKnownIssuePrematureRemovalsDelayTheNextTakeover` took 3.1 to 11.5 s with 20 random streams. Without premature removals, the earlier test limit of 1.8 s still fails. |
| A waiting rename, unlink or mkdir holds up its directory on a mount | Known issue | `TestKnownIssueLookupWaitsForUnlinkAtPausedWorker`. The kernel holds the directory's lock for as long as the write waits. |
| Cached reads wait if workers fail while the store is slow or down | Known issue | `TestKnownIssueCrashInStoreOutageDelaysOtherCachedReads`. A worker that lacks its witnesses needs the store for its lease. With four workers that script holds. In a rerun on 30, a stat of another worker's path took at most 0.24 s. |
| A crash can leave half of a status line | Known issue | `TestKnownIssueCrashAfterAProbeCutsTheStatusLine`. The endpoint still confirms a write with those bytes, so a client can get a parse error in place of a lost connection: [write-at-a-cut-off-worker.md](write-at-a-cut-off-worker.md#a-crash-during-a-write). |
| A queued overwrite on a mount fails after `--timeout` | Fixed | [mount-nodes-keep-old-paths.md](mount-nodes-keep-old-paths.md). The bound is now 15 minutes. |
| An overloaded worker without spare CPU loses throughput | Known issue | `TestKnownIssueOverloadThatExhaustsCPULosesThroughput`. In reruns of `bench overload`, 37% of the capacity was useful on a throttled store, 73% on a saturated and 19% on a slow one. |
| Clients near their timeout keep failing after a stall | Partly fixed | [release-starts-the-next-overload.md](release-starts-the-next-overload.md). It remains from a latency of three quarters of the timeout. |
| Calls that are always slow keep admission at 64 | Known issue | `TestKnownIssueSlowCallsKeepTheLimitAtItsMinimum`. A fix caused a worse bug and was undone ([admission-stays-at-its-minimum.md](admission-stays-at-its-minimum.md)). |
| An overflow of admission shortens other access keys' wait | Fixed | [one-keys-excess-refuses-others.md](one-keys-excess-refuses-others.md) |
| Recovery from a zone's loss is shown on only 30 workers | Unverified | It has since run with 60 on one machine ([large-ring-on-one-machine.md](large-ring-on-one-machine.md)). The README calls 300 unverified. That needs many machines. |
| A large ring collapses when it loses a zone at peak load | Known issue | `TestKnownIssueRingChangesAtPeakLoadCostThroughput`. 300 workers served 3 to 25% for over 100 s, before the recovery was reworked. That size needs many machines. |
| Admission refuses most calls for as long as they are slow | Known issue | `TestKnownIssueSlowCallsKeepTheLimitAtItsMinimum`. The same bug as the limit that stays at 64 ([admission-stays-at-its-minimum.md](admission-stays-at-its-minimum.md)). |
| A cold start collapses on slow machines | Fixed | [congested-ring-collapses.md](congested-ring-collapses.md), on one machine. |
| The target's scale and bandwidth are not demonstrated | Unverified | One machine cannot run it. The README's limits say so. |
| An abandoned write replaces a later one | Partly fixed | [late-mutation-undid-later-write.md](late-mutation-undid-later-write.md). It remains with `--allow-unconditional-writes`. |
| A move over S3 deletes a direct write that it has not copied | Partly fixed | [read-guard-gaps.md](read-guard-gaps.md), [guard-records-were-per-endpoint.md](guard-records-were-per-endpoint.md), [repeated-delete-removes-unread-version.md](repeated-delete-removes-unread-version.md). It remains if both records are lost. |
| A move out of a mount does the same | Partly fixed | [mount-move-deletes-missed-write.md](mount-move-deletes-missed-write.md). It remains after a remount, or beside another reader. |
| The mount stores some changes only after `close` | Partly fixed | [mount-emptying-replaces-later-write.md](mount-emptying-replaces-later-write.md), [mount-dying-writer-replaces-file.md](mount-dying-writer-replaces-file.md). It remains for mappings and other PID namespaces. |
| Large uploads have no checksum | Fixed | [uploads-without-checksum.md](uploads-without-checksum.md) |
| Ranges without `If-Match` mix versions across a restart | Partly fixed | [guard-records-were-per-endpoint.md](guard-records-were-per-endpoint.md). An audit run still had 6 such reads, against 65 before. |
| 42 reads failed after a zone's loss on 100 workers | Known issue | `TestKnownIssueRingChangesAtPeakLoadCostThroughput`. That run needs 100 machines. No read failed after a zone's loss on one machine, with 30 or 60 workers. |
| 413 reads failed after the throttling of an overload audit had ended | Known issue, without a test | In the reruns on three cores, the audit's own load exceeded them without any fault ([refusals-after-audit-overload.md](refusals-after-audit-overload.md)). No bug was found, and none was ruled out. |
| One access key's excess fails other keys' calls | Fixed | [one-keys-excess-refuses-others.md](one-keys-excess-refuses-others.md) |
| A fixed set of clients keeps failing 1% of its calls | Partly fixed | [release-starts-the-next-overload.md](release-starts-the-next-overload.md). Two of its five modelled loads no longer fail. |
| Only its author reviewed the last change to admission | Unverified | A tester broke one of the three later fixes, which was undone ([admission-baseline-collapse.md](admission-baseline-collapse.md)). The per-key shares were read but not run. |
| 757 overwrites on a mount got `ESTALE` in an audit | Fixed | [mount-nodes-keep-old-paths.md](mount-nodes-keep-old-paths.md). An audit that overloaded the mount again had no `ESTALE`, although writes queued for up to 230 s. |
| Reads on a mount take up to 18 s in faults | Known issue | `TestKnownIssueLookupWaitsForUnlinkAtPausedWorker`. The cause is confirmed ([reads-in-faults-exceed-stated-delays.md](reads-in-faults-exceed-stated-delays.md)). |
| The audit with partitions fails on busy cores | Known issue | `TestKnownIssueOverloadThatExhaustsCPULosesThroughput`. The rerun of `-scenario pipelines -partitions`, beside a compiler, had reads of 34 s before its first kill. All 36,657 violations were of availability, and none was a wrong answer. |
| A listing passes the limit of 3 s in a partition | Gone | It took 3.38 s once, and 3.34 s later. The likely causes were changed without proof, and the slowest read in the last two [long runs](miss-waits-for-overlapping-listings.md#the-long-runs) took 2.79 s. In the 60 partitions of the [last runs](#the-last-runs), it took 2.64 s. |
| Reads pass the limit of 2 s after a crash, and cached reads wait for a paused store | Partly fixed | Six causes are fixed. The long run then passed once, and failed 1 of 79 faults while the host took a third of its CPU time ([miss-waits-for-overlapping-listings.md](miss-waits-for-overlapping-listings.md#the-long-runs)). |
| A crash among workers of 64 MiB takes up to 8.5 s and refuses stats | Known issue | The row of `TestKnownIssueCrashWithoutSpareCPUExceedsTheDelayLimit` covers scarce memory too. Apart from an overload it was [not reproduced](reads-in-faults-exceed-stated-delays.md): reads took up to 1.4 s, and none failed. |
| A silent zone takes 3.4 to 6 s on 30 workers | Known issue | `TestKnownIssueSpreadFailuresExceedTheTakeoverTime`. In the rerun, 10 of 30 workers fell silent at once. The slowest read took 2.95 s, and none failed. In the simulator, spread failures take up to 3.3 s each. |
| One read returned no bytes | Known issue, without a test | A fourth reading found no cause, and the client's length check makes it an error. No read failed in the 18 pauses of the [last runs](#the-last-runs), but that command never reproduced it. |
| One HEAD got 503 after a takeover | Known issue, without a test | It happened in 1 of 66 injections. Four possible causes were changed and none confirmed. No read failed in 24 later partitions, nor in the 60 of the [last runs](#the-last-runs), which is too few to call it gone. |
| A takeover gives 503 if held calls fill their limit, or a proxy resets store connections | Fixed, and no bug | The second is fixed ([proxy-closes-store-connections.md](proxy-closes-store-connections.md)). The first is the refusal that bounds a worker's memory, as `docs/overload.md` states; not rerun. |
| One benchmark of a crash had an error of unknown kind | Known issue, without a test | The rerun of `bench worker-death --files 1000000 --rate 10000 --duration 15s` on 10 workers had no error, and its slowest read took 0.95 s. The cause is unknown. |
| A worker that could not receive once delayed reads for 12 s | Gone | An incomplete partition in the audit, since fixed, could explain it. In the [last runs](#the-last-runs), that fault lasted 4 s, 12 times, and the slowest read took 2.46 s. The audit itself was not rerun. |
| A rolling restart at peak load costs up to 42% of the rate | Known issue | `TestKnownIssueRingChangesAtPeakLoadCostThroughput`. 60 workers on one machine [served 62%](large-ring-on-one-machine.md). |
| An overload on too few cores removed a healthy worker | Known issue | `TestKnownIssueOverloadThatExhaustsCPULosesThroughput`. The three reruns of `bench overload` had no ring change, but nothing rules one out. |
| A closed loop on a saturated store piles up at one worker | Known issue | `TestKnownIssueClosedLoopOnSlowStoreTimesOut`, whose one run had 508 errors beside 7,893 operations. In the reruns, the phase that finds the capacity had 3 errors on the saturated store with a timeout of 5 s, and 785 and 864 on the slow and the throttled one with 2 s. Where the callers waited was not examined. |
| The listed subdirectories of watched views are not counted as memory | Fixed | [many-directories-exceed-memory.md](many-directories-exceed-memory.md#evicted-views-kept-their-subdirectories). Workers of 256 MiB peaked at 711 MiB, and now at 225. |
| Workers of 64 or 128 MiB exceed their limit in an overload | Known issue | `TestKnownIssueOverloadedSmallWorkerExceedsMemoryLimit`. [small-workers-exceed-their-limit.md](small-workers-exceed-their-limit.md) has the failed attempts. |
| A write waited out a partition of 12 s | Known issue | `TestKnownIssueWriteAtCutOffWorkerWaitsForThePartition`. The wait ends in an error after 30 to 36 s ([write-at-a-cut-off-worker.md](write-at-a-cut-off-worker.md)). |
| The promises rest on unenforced assumptions | Partly fixed | [resumed-virtual-machine.md](resumed-virtual-machine.md), [unequal-staleness-bounds-and-markers.md](unequal-staleness-bounds-and-markers.md), [restored-ring-document-splits-the-cluster.md](restored-ring-document-splits-the-cluster.md). The first and last have an open case, and the store's consistency and clock are still assumed. |
| MinIO's empty directories are listed | Fixed | [minio-listings-incomplete.md](minio-listings-incomplete.md) |
| Equal fingerprints hide a rewrite | Fixed | [marker-with-equal-fingerprint.md](marker-with-equal-fingerprint.md), [attributes-cached-forever.md](attributes-cached-forever.md). The second of two equal multipart uploads of a marker needs a sync to publish what followed its start, as P6 says. |
| The default marker names are unchecked | Fixed | [unchecked-default-markers.md](unchecked-default-markers.md). They were compared with source code; the writers were not run. |
| A denied HEAD fails a listing | Fixed | [refused-name-fails-listing.md](refused-name-fails-listing.md) |
| Nothing has run against Amazon S3 | Unverified | The README's limits say so. It is still assumed that an upload stays valid after a 412. |
| Some coherence rules were never in the bounded model | Unverified | Only the simulator and its mutations check them. |
| The auditor's fix and its tolerance of a 412 had no independent review | Fixed | The fix was since replaced. The tolerance has been reviewed and narrowed ([weakened-tests.md](weakened-tests.md#the-review-of-the-audits-refused-deletes)). |
| The audit leaves some promises out | Unverified | [verify-missed-staleness-bound.md](verify-missed-staleness-bound.md) covers the 30 s in the fault suite. The audit still has no slow workers, zones, TLS or mount locks, among others. |
| Some tests are weaker than they were | Known issue | [weakened-tests.md](weakened-tests.md) has each. |
| The test of abandoned writes failed under the race detector | Fixed | [tests-fail-when-a-worker-stalls.md](tests-fail-when-a-worker-stalls.md) |
| One key's backlog reorders the calls of two keys | Fixed | [one-keys-excess-refuses-others.md](one-keys-excess-refuses-others.md) |
| A few stats failed in the benchmark of a scarce budget | Known issue, without a test | Not reproduced: one run on 10 workers had no error in 12 million stats. Its slowest took 17.4 s, so the bound of 18 s on the wait for the store is the likely cause. |
| A listing at 25 pages a second outlives its views | Known issue | `TestKnownIssueThrottledListingIsSlowOrFails`. Real workers take more LISTs too, and can fail ([throttled-listing-is-slow-or-fails.md](throttled-listing-is-slow-or-fails.md)). |
| The earlier protocol collapsed in a stampede of 300 processes and in a closed loop | Unverified | That code is gone. A stampede on 60 workers [had no error](large-ring-on-one-machine.md), but was too slow to finish. |
| A drain whose settlement is lost takes a store lease | Gone | With every settlement message dropped, simulated rings of 2, 4 and 20 settle within 2.1 s: `TestScriptDrainSettlesIfEverySettlementIsLost`. |
| A second worker with the same ID can replace the first | Fixed | [second-worker-replaced-the-first.md](second-worker-replaced-the-first.md) |
| Kubernetes does not always space restarts | No bug | The manifest and the manual no longer ask for a spacing, which served the removed standby copies. No pod has run. |
| The overload benchmark has a single error after the excess on a slow store | Known issue | `TestKnownIssueClosedLoopOnSlowStoreTimesOut` checks those phases too, and its one run had no error in them. An earlier rerun of seed 17 had 3 errors before the excess and 1 after it, with a timeout of 2 s on the slow store. |
| The admin port is open, grants are text prefixes, TLS is optional, and the control prefix holds a secret | No bug | These are the design that `docs/security.md` states. |
| Four misleading responses | Fixed | [attributes-cached-forever.md](attributes-cached-forever.md) covers archive tiers, and a 200 for a future `If-Modified-Since` is a valid response. The store's 403 or 400 for the worker's own credentials [is now a 503](store-credentials-blamed-on-clients.md), and a hedged HEAD's quick error [no longer wins](hedged-head-returned-quick-error.md). |
| rclone with one attempt does not retry half of a status line | Known issue | `TestKnownIssueCrashAfterAProbeCutsTheStatusLine`. [Reproduced](write-at-a-cut-off-worker.md#a-crash-during-a-write). |
| Deviations from HTTP and XML | Fixed | [endpoint-deviates-from-http.md](endpoint-deviates-from-http.md) |
| A failure of `MADV_REMOVE` panics | No bug | Going on could send one object's bytes as another's, and the call is checked at start. |
| Descriptors or goroutines grew in two long runs | No bug | The descriptors grew again in the [last runs](#the-last-runs), since the disk tier keeps a file open for each segment, and its limit bounds their number. Goroutines stayed between 224 and 238. The single count of 477 did not recur. |
| A preload fetched one object twice | Known issue, without a test | The test allows it only after a counted retry, which is the unconfirmed cause. It did not recur in two runs without that allowance. |
| MinIO's list of uploads differed once | No bug | It recurred in 1 of 4 runs. Without a prefix, MinIO 2025-01-20 lists the uploads of every bucket, to a direct client too, so the test saw a parallel test's. Alone it passed 10 of 10. |
| The preload test fails if a worker stalls | Fixed | [tests-fail-when-a-worker-stalls.md](tests-fail-when-a-worker-stalls.md) |
| The test of a duplicate ID fails if a worker stalls | Fixed | [tests-fail-when-a-worker-stalls.md](tests-fail-when-a-worker-stalls.md#the-second-worker-with-one-id) |
| The test of the benchmark's checker fails on a slow machine | Fixed | [mix-test-depends-on-machine-speed.md](mix-test-depends-on-machine-speed.md) |
| Other tests depend on a seed or on timing | Partly fixed | [read-ahead-splits-at-false-jump.md](read-ahead-splits-at-false-jump.md#scripts-that-depended-on-their-seed). Three limits do not hold for every seed. |

## The last runs

Each is one run of `TestLongRun -bench-rate 0 -readers 8` with the product code of `776716a`, on three cores of a busy machine. Neither had a violation, a failed read or a removal of a healthy worker.

| `-long`, `-faults` | Faults | Slowest read that counts for the limit of 3 s | Result |
|---|---|---|---|
| `9m`, the five partitions between workers | 60 | 2.64 s | **Failed** its check of growth: resident memory went from 265 to 437 MiB |
| `4m`, `pause past both` | 18 | 2.74 s | Passed, and is too short for that check |

The heap did not grow in the first run, and the worker stayed under its limit of 512 MiB. The likely cause is that, without the benchmark's load, the memory tier fills throughout the run.
In the second run that tier had 125 of its 304 MiB after 4 minutes, and the rest of the process 177 MiB. The failed run was not repeated, and the check is unchanged.

Descriptors went from 177 to 301 in the first run. In three minutes of the second, open segment files went from 2 to 36, and sockets from 98 to 112.

## A restore lost its response without a fault

`TestNoDirectWriteIsLostWhileWorkersCrash` failed once at `8d46578`, under the race detector in the full checks. After both killed workers had returned, one restore from the trash ended with
"may have been restored by an attempt whose response was lost". The destination existed, so an attempt had been applied, and the repetition failed its condition. The error is the documented one, but no fault was in progress.

The ends of the three workers' logs have no ring change, and no line for that restore. So the first attempt probably ended after the store's write, in its sync or by a broken connection. The cause is unknown.
The test passed 38 more runs with the race detector, 14 processes at a time, and is unchanged. The error should name the first attempt's failure too, which would have told these causes apart.

The cause has since been found and fixed: [flaky-checks.md](flaky-checks.md#a-restore-met-its-own-write).
