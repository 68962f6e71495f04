# Ring changes and overloads on workers that are short of CPU

**Found by** the runs on 30 and 300 machines, and the overload benchmark. **Open.** These runs repeat them on one machine, after the fix of
[the collapse of a congested ring](congested-ring-collapses.md). Each was run once.

**60 workers in three zones** shared five cores with the emulator, the load and, at times, a compiler. `TestFaultCosts` ran with `-workers 60` and
`-bench "peak --files 3000000 --prefixes 4 --rate 12000 --write-rate 60 --clients 3000 --callers-per-connection 100 --ramp 30s"`.
The history checker ran beside it, through the Go client, S3 and a mount. No read failed, no answer was wrong, and no healthy worker was removed.

| Phase | Served of 12,000/s | p99, with the generator's backlog | Slowest checked read |
|---|---|---|---|
| 30 s after a cold start | 11,831 | 0.6 to 1.5 s | 1.9 s |
| 20 workers killed, 15 s | 12,073 | 2.6 s before, up to 4.1 s, and 0.1 s after 11 s | 4.9 s |
| One worker restarted every 4 s, for 2 minutes | 7,476 | Growing to 47 s | 2.1 s |

**The stampede** ran on the same 60 workers for 141 s: 3,000 clients on 5 million cold entries, beside `peak` at 2,000/s and `verify`. There was no error and
no wrong answer, and `verify` found no violation in 176,853 requests. The slowest first page took 3.0 s, and the slowest stat 14.8 s. The ring changed five times without
a fault, and ended with 55 members. **No client finished:** at 4.2 million entries/s, the whole stampede would have taken an hour.

**Tests**, in `test/e2e` with `-cluster-cores`, all expected to fail. No fix was attempted beyond the one above.

| Test | Result on three cores |
|---|---|
| `TestKnownIssueRingChangesAtPeakLoadCostThroughput` | 30 workers served all 20,000 stats/s through five restarts, 5,521 in the 10 s after a zone's loss, and all again 30 s after it |
| `TestKnownIssueOverloadThatExhaustsCPULosesThroughput` | 30 workers served 1,500 cold stats/s, and none within its timeout of 1 s when 31,500 were offered |
| `TestKnownIssueOverloadedSmallWorkerExceedsMemoryLimit` | A worker of 64 MiB had 111 MiB resident. [Less room for garbage](../admission.md#small-workers) had cost most of its throughput |

**Unverified.** One machine cannot show 300 workers, the target's rate, a real network, or the whole stampede.
