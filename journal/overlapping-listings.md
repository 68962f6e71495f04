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

**Still open:** a page can take 0.5 s, then wait for the takeover, and then take 0.2 to 0.6 s for its last LIST. On busy cores that
passes the limit. Starting that LIST during the takeover would hide it, but would double the LISTs of a slow store. It was not tried.

## Checks

Seeds 1 to 20,000 passed, with 11,753,601 checked replies. All 102 coherence mutations were caught.

The bounded model was given the new rule, and failed at seed 93,039: its refresh forgot every revoker, and so a second source. The code
forgets only those of reclaimed names, which is now a clause of R6. With that, 1,000,000 random runs passed. **That clause has no mutation
yet:** one script was tried, and passed without it. The exhaustive searches were not repeated, and 3,000 seeds, before that
correction, caught only 63 of the model's 87 mutations.

Two scripts changed:

- `TestScriptNothingIsShownDuringRevocation`: the hedge now gets the old version from the old view, which may still show it. The script
  holds that fetch, and now waits until the stat has read the store.
- `TestScriptJoinerKnowsRangeSyncSections` counted a probe of five keys that had lost their view 50 s before the restart. With 24 other
  random sequences it failed once on cff9293 and twice here. It now reads only keys that have a view, and requires 99% to have one.

No limit that [coherence-audit.md](coherence-audit.md) lists as weaker was restored. The stampede still takes 1.505 LISTs per page.
The takeover times belong to membership, and the jobs that sync and list conflict with syncs; neither was changed or measured again.
