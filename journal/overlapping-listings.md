# Overlapping listings

## Problem

`TestLongRun` failed its delay limits after [coherence.md](coherence.md): unchanged keys waited for a paused store, and listings
outlasted a takeover by over 1 s. `overlap_test.go` runs the same workload in the simulator, and reproduces the first in 4 s.

## Causes

1. **A listing revoked the names of an earlier one, and then conflicted on all of them.** The next LIST had started by then, so the
   names stayed without a source. Now a floor at a round's own worker keeps the response, and conflicts only where the two differ.
   The round's floors elsewhere are ignored once that worker has replied, which round numbers decide. Simultaneous rounds with equal
   versions both keep the name. That is safe because each is then the other's revoker.
2. **A miss waited for one view's LIST while another view had the path.** After 29 ms it now also asks the others, without waiting for them.
3. **A page took up to four LISTs and dozens of calls, one after another.** Traces of real pages showed 0.7 s of that after a takeover.
   After 0.5 s, the next refusal now makes the page list all the rest.

Simulator, 12 seeds, with 4 store pauses and 1 crash each. The changes are cumulative; 2 and 3 were not measured apart.

| Code | Reads, HEADs, LISTs in 10 s | Pauses with an unchanged key over 1 s; slowest | Slowest read in a crash: mean, maximum |
|---|---|---|---|
| cff9293 | 9,780; 2,485; 801 | 34 of 48; 5.29 s | 1.30 s, 1.68 s |
| 1 | 20,195; 1,140; 353 | 0; 1.00 s | 1.11 s, 1.47 s |
| 1, 3 and a first form of 2 that waited for its hedges | 20,147; 1,142; 364 | 0; 0.17 s | 1.09 s, 1.18 s |
| The same without `mayWaitForView` | 20,517; 1,164; 305 | 0; 0.28 s | 1.09 s, 1.39 s |

The last failed `TestScriptMissWaitsForAtMostOneListing`. Not waiting for hedges passes it, and so replaces `mayWaitForView`. The
slow-round case of `waitBriefly` stays: by reading, the deadline alone would make such misses wait 1 s for a slow member.

Rejected on paper: sending a response with its revocation (100 KB per page and sharer), and an excuse for any name that the target
could show (a round with a newer version may not have reached that target yet).

## Real runs

`-long 100s -faults 'kill -9|pause past|empty disk|cannot receive|paused for 5|store killed'`, on 6 cores of a shared machine, where
other builds also ran. The two traced runs had 6 injections of worker faults. Each figure is the worst, in seconds.

| Code | Crash (limit 2) | Pause (3) | Partition (3) | Cached keys, store paused or killed (1) | Result |
|---|---|---|---|---|---|
| cff9293 | 3.06 | 2.91 | 2.84 | 5.33 | Failed |
| 1 | 2.00 | 3.31 | 2.72 | 1.00 | Failed |
| 1 and the first form of 2, traced | 1.99 | | | | Within the limits |
| 1 to 3 | 2.14 | 3.21 | 2.78 | 0.18 | Failed |
| 1 to 3, traced | 2.01 | 2.74 | | | Failed |
| d02c2ff, `-long 200s` | 1.65 | 3.58 | 3.06 | 0.63 | Failed |

**Open at that point, and resolved in [the next section](#pages-during-a-takeover):** a page can take 0.5 s, then wait for the takeover, and then take 0.2 to 0.6 s for its last LIST. On busy cores that
passes the limit. Starting that LIST during the takeover would hide it, but would double the LISTs of a slow store. It was not tried.

## Pages during a takeover

Each step of every slow page was logged in a patched build, on 8 cores of a shared machine. Membership was steady: a silent worker was
removed after 1.2 to 1.35 s and a killed one after 0.2 s, and the epoch was settled 0.6 s later. That leaves 1.1 s of either limit for the page.

| Where the rest went | Time | Change |
|---|---|---|
| After the takeover, the page read its remaining slices and listed the rest | 0.2 to 0.5 s | A **hedge**: while an epoch with a removal is unsettled, a second read lists the whole page |
| A page that was routed again waited for another holder's stalled round, and only then listed | 0.5 to 0.8 s | The hedge covers every page that has waited 115 ms, and not only overdue ones |
| The page or its hedge had joined a view that was too short for it | One more LIST | `isLikelyCompletedBy` examines the view's limit or its response |
| Before the failure, two gaps took a LIST of 0.25 s each | Up to 0.8 s | A page is overdue after 0.2 s instead of 0.5 s |

A hedge needs a removal, so a slow store alone doubles no LISTs. That was the objection to starting the last LIST early.

Real runs of `-long 100s`, traced, one of each, with 12 injections. The figures are the slowest read of an injection, in seconds.

| Code | Faults | Mean | Worst | Result |
|---|---|---|---|---|
| 7a75291, beside the full checks on its cores | 10 pauses and partitions | 2.85 | 3.80 | Failed, also for a crash (2.10) |
| Hedge of overdue pages | The same | 2.76 | 3.47 | Failed |
| Hedge of every waiting page | The same | 2.52 | 2.84 | Passed |
| 2c2ba0a, which has that | 12 crashes | 1.59 | 1.73 | Passed, but 2.03 in a full run |
| With `isLikelyCompletedBy` | The same | 1.60 | 1.81 | Passed; no gain shown by itself |
| And overdue after 0.2 s | The same | 1.48 | 1.75 | Passed |

The simulator ran the workload of `overlap_test.go` with 48 seeds, each with a power loss and a crash. The hedge took the pages over
2.2 s at their worker from 110 to 60, and the slowest from 2.93 to 2.82 s. Six seconds without a fault took 212 LISTs, and 216 with the earlier overdue time.

Wrong guesses:

- The simulator's slowest reads after a power loss, about 3.3 s, looked like the defect. They are its client, which retries only after 3 s.
- The simulator showed no gain from an overdue time of 0.25 s alone (127 pages over 2.2 s), so it was dropped at first. The real traces brought it back.

Not changed: the silence timeout, which would remove more workers that are only late, and a miss's wait of up to 1 s for a view.
By reading, that wait starts again after the takeover, so a stat can come close to the limit. Shortening it would turn a large ring's
takeover into HEADs. [final-fault-runs.md](final-fault-runs.md#after-the-hedge-of-pages) has the full runs.

## Checks

Seeds 1 to 20,000 passed, with 11,753,601 checked replies. All 102 coherence mutations were caught.

The bounded model was given the new rule, and failed at seed 93,039: its refresh forgot every revoker, and so a second source. The code
forgets only those of reclaimed names, which is now a clause of R6. With that, 1,000,000 random runs passed. One script was tried for that clause, and
passed without it. `TestScriptRefreshKeepsRevokerOfCleanName` now catches its removal. The exhaustive searches were not repeated, and 3,000 seeds, before that
correction, caught only 63 of the model's 87 mutations.

Two scripts changed:

- `TestScriptNothingIsShownDuringRevocation`: the hedge now gets the old version from the old view, which may still show it. The script
  holds that fetch, and now waits until the stat has read the store.
- `TestScriptJoinerKnowsRangeSyncSections` counted a probe of five keys that had lost their view 50 s before the restart. With 24 other
  random sequences it failed once on cff9293 and twice here. It now reads only keys that have a view, and requires 99% to have one.

No limit that [coherence-audit.md](coherence-audit.md) lists as weaker was restored. The stampede still takes 1.505 LISTs per page.
The takeover times belong to membership, and the jobs that sync and list conflict with syncs; neither was changed or measured again.

## Lookups after a takeover

The long run's listing of 3.38 s did not recur in two traced runs of e85f552 on 12 cores: 36 injections of "worker cannot receive" (worst 2.88 s,
mean 2.42 s), and 55 faults of all kinds (worst partition 2.73 s). The traces give a slow read's three parts: up to 0.64 s before the fault,
1.85 to 1.95 s until the settlement, and up to 1.0 s afterwards. Their worst cases add up to 3.6 s.

The longest last parts were lookups, of clients or of a page's dirty keys, that waited for views which were being listed again. Their second for
that began with the flight, after the settlement. It now dates from the first lookup's arrival. In a script with a held LIST, the stat ends within
0.6 s of the takeover instead of 1.0 s. That this caused the one failure is likely, and not shown.
