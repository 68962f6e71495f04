# A miss waited for one listing after another, and then for a takeover

**Found by** `TestLongRun`, in a build that logged the steps of each slow read. A GET took 2.26 s after a kill. The limit is 2 s.

**How it showed.** The GET had waited 1.0 s for views before the kill. Its second lookup then waited 1.2 s, for views whose rounds the takeover held up.
The takeover itself took 0.85 s, as usual. Pages had the same waits for their dirty names, and took up to 1.97 s.

**Cause.** A miss waited up to 1 s for the views of its path, and 0.23 s more after its registration and after its HEAD. That suits range sync, which opens a view
for many misses. But 563 of 576 finished waits in one trace were for the views of listings. Overlapping listings keep replacing each other's views, so a miss
waited for several in turn, and often read the store after all.

**Fix.** A holder keeps a miss waiting for a listing's view for 0.25 s at most, which is about one LIST. A miss that has waited 0.12 s and has had no answer from one
holder still asks the holders of other listings, but does not wait for them. Both times grow in a congested ring, and follow the staleness bound.

| Traced runs of "empty disk", on 12 cores | Kills | Slowest read of each: mean, maximum |
|---|---|---|
| The first failed attempt, which changed hardly any wait | 6 | 1.51 s, 1.61 s |
| The owner gives up on a listing's holder after 0.25 s | 9 | 1.44 s, 1.72 s |
| The same, and after 0.06 s for the dirty names of a page | 12 | 1.40 s, 1.70 s |
| The fix | 12 | 1.32 s, 1.45 s |

**Failed attempts.** The first shortened the wait only where no range-sync view has the path, but one had nearly every path. The next two cannot tell a holder that waits
for its LIST from one that is short of CPU time, so a short stall would have turned hits in a view into HEADs.

**Tests.** `TestScriptMissWaitsBrieflyForAnotherClientsListing` took 1.0 s without the fix, and `TestScriptMissDoesNotWaitForALaterListing` failed without its second part.

**Cost.** A miss takes a HEAD if a listing's view needs over 0.25 s. In 48 seeds of the simulator's overlapping listings, HEADs and LISTs were unchanged without a fault,
and rose by 4% and 3% in the 4 s after a crash.

## The long runs

`go test ./test/faultsuite -count=1 -run TestLongRun -v -timeout 1h -long 15m`, on 12 cores of a 32-core guest whose other cores were in use. The limits, load and faults
are unchanged. The figures are the slowest reads, in seconds. No finished run had a violation, a wrong benchmark answer, a healthy worker's removal or growth of resources.

| Code | Faults | Crash (limit 2) | Pause, partition (3) | Broken link (3) | Cached keys without the store (1) | Result |
|---|---|---|---|---|---|---|
| `3d9db61` | 6 | 1.71 | 2.47 | | | Stopped, to add tracing |
| `3d9db61`, traced, `-long 7m` | 43 | **2.26** | 2.73 | 1.86 | 0.21 | **Failed** 1 fault |
| `f823a26`, with the fix | 85 | 1.73 | 2.68 | 1.79 | 0.16 | Passed, with 3.1 million requests checked |
| `f823a26` | 79 | **2.14** | 2.79 | 1.88 | 0.28 | **Failed** 1 fault, with 2.4 million requests checked |

Five short traced runs of selected faults passed: those of the first table, and 6 faults of "empty disk" and "old disk" with the first attempt.
**The goal of three passes in a row was not reached.** The test was not run again, since no further fix followed.

## What remains

The last miss was a GET of a hot key in "empty disk", in a run without tracing. `/proc/stat` shows that the host stole 36% of the cores' time in those seconds, and the fault had
half its usual reads. It stole 13 to 33% in each of the run's first ten minutes, and 1 to 3% afterwards, when no crash took over 1.42 s. In the run that passed, it stole 4%.
So a shortage of CPU time is the likely cause.

`TestKnownIssueCrashWithoutSpareCPUExceedsTheDelayLimit` adds a busy process on each core. In its one run, which was traced, six kills took 1.52 to 2.49 s. The slowest read was a page.
It had taken 1.16 s before the kill, for another request's LIST, its dirty names and its own LIST. The takeover added 0.99 s, and the end of its round and the response 0.33 s.
Even with spare CPU time, a page that has taken 0.8 s and then loses its directory's home needs another LIST after the takeover.
By the traces that can add up to just over 2 s, but it was not seen.

## Checks

The simulator's package passed with no limit changed, and so did seeds 1 to 100,000. All 139 mutations of coherence rules were caught. Those of membership, which is unchanged, were not run to the end.
