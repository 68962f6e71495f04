# A commit marker is confirmed at its directory's home

## Problem

A marker older than the staleness bound was served without a sync, since P3 covers what preceded it. A restore keeps the old
Last-Modified, so that inference is false. Three earlier fixes (`bugs/restored-marker-precedes-its-data.md` and its successors) had
each worker compare a marker with whatever it remembered: an entry, a replica or a view's previous listing. Three known-issue
tests showed where nobody remembered anything (row W3).

## Design

1. No age test. A marker is dirty in every view until it is confirmed.
2. The home of the marker's directory keeps the confirmed version. An owner or a page reader sends what it has read, in one call
   per directory. For any other version the home syncs, and then records it.
3. Another version or an absence clears the record. So do eviction, a lost directory and a sync of the marker.
4. A view confirms nothing until a client asks. The 1.1 s rule for equal fingerprints moved to the home.

### The flaw in rule 3 as it was designed

A new view that lacks a marker cannot tell the home, because it does not know that there was one. So "delete the marker, list the
directory, undelete it" would have gone unnoticed, which the old code handled.

| Option | Result |
|---|---|
| The publication's reply has the records | It covers only views of the marker's own directory, not an ancestor's or `.hoodie/`. |
| Keep the records at the homes of all ancestors | The bucket's home would hold every record. |
| Send a view's markers in its revocations | Up to 32,000 names to every sharer. |
| **The home shares the marker's directory, and reports its records in its reply to a view's round** | Chosen. |

The chosen one also gives rule 4 for nothing: a view learns which markers are confirmed from a round that it runs anyway, and
sends no message about the others. The view records the home as a revoker of those markers, so a refresh that changes one
reaches the home by R6, without code of its own. The price is a registration that lasts as long as the record, which is why a
record expires after an hour without use.

### What was not built

- **Ordering reads at the home.** A slow read of version 1 can be confirmed after version 2 was read. Timestamps at the home close
  that for lookups, but not for a new view whose round has already chosen its targets. Using R5's conflicts closes more, but every
  sync is a conflict, so 70 ranks that poll their markers would keep each other from ever being confirmed. The confirmation's sync
  revokes version 2 everywhere, so the next read of the marker clears the record. The promise says "since the last sync".
- **Confirming by time.** A version that two responses a staleness apart have needs no sync, so a warm view could confirm for
  free. It needs a time per marker in each view. It would save the one sync of a busy dataset, measured below at no more than a refresh.
- **Sparing the view that has listed the marker with its whole directory in one store page.** It would save most of the first walk's
  extra cost, but needs an exception in R5.

## Cost

`go test ./test/simulation -run CostOf -v`, in store requests. The simulator is deterministic, so each figure is one run.

The 88 figures of the tests without markers are unchanged. Every listed key is now matched against the patterns, not only the recent
ones: 3 ns for most keys and 30 ns for `.json` (`publication-order.md`), outside the lock.

| Workload | Before | Rules 1 to 4 | With `confirmAhead` |
|---|---|---|---|
| 1,000 stats/s of 100,000 files; the three minutes after a read of their marker in each | 832 | 832 | 832 |
| The same load for 2 minutes, with 1,000 markers that nobody reads | 515 | 515 | 515 |
| First walk of 600 directories with a marker each | 53, in 2.6 s | 713, in 132 s | 178, in 22 s |
| Second walk, 5 minutes later | 53 | 53 | 53 |
| 300 listings/s of 1,000 such directories: first minute | 579 | 2,267 | 958 |
| Second and third minute | 265 | 266 | 267 |

The first walk was a surprise: each directory's sync cut it out of the wide view, so the walk ran at the store's speed. A view now
counts the requests for its unconfirmed markers. Once those have cost as many LISTs as the view has pages, it confirms up to 1,024
and refreshes. For the same reason, a miss of one marker confirms the others of its directory: 50 markers take one sync.

The first row has no extra cost because the sync's LISTs replace a refresh. In a real cluster, clients wait for those LISTs.

`bugs/check-of-markers-and-strict-reads.md` has a later change, which brought that walk to about 4 s.

A LIST that starts within about 1% of its own latency after a sync conflicts with it, because of the allowance for drift. A script found
that, and `confirmAhead` waits 30 ms.

## Checks

The simulator's clients now restore markers. The oracle requires a restore to publish if the cache has never had that fingerprint,
or if a client has read a version in between by a request that arrived after the latest confirmation of any marker. It no longer
exempts markers after a step of the store's clock, except for equal fingerprints. 30,000 seeds had no failure, nor had 40,000 more on the final code. 4,356 of the first had
a restore that must publish.

The first run of the new mutations missed six. Four had scripts that took over the second after which the
mutation tool skips a script. One needed a new script. For the last, an existing script read the marker before the file, which now
syncs by itself. All 161 mutations of coherence, 34 of them of R14, are now caught.

A home without leases reports no confirmation. A script could not force that case, because a member that does not acknowledge an epoch
is removed before it settles. `TestHomeWithoutLeasesReportsNoConfirmation` is a unit test instead.

## A directory that spans two read-ahead views

The first recursive listing of 800,000 files in 20,000 directories, each with an old marker, took 60 s against 13 s on e32fee3.
A trace of every slice and store read showed that the client met a dirty range at one end of many views, and waited for one LIST
at each: about 210 in a row. The sync for a directory's marker in one view also revokes that directory's part of the adjacent view. That stayed dirty for two reasons:

1. **The sync came after the view's second pass.** That is the rule if the marker sorts last, since the next view opens later.
2. **The range was empty.** A view that starts after a directory's last file still covers the rest of that directory. A refresh without
   waiters leaves an empty range to whoever took it, so the second pass did not reclaim it. With 40 keys in a directory and the marker first, every full page ends there.

Both fixes are policy, and use the existing refresh and round. A refresh that follows a confirmation reclaims empty ranges, as one with waiters does.
A recursive listing's view that nobody has read yet is refreshed when a sync leaves it a dirty range, at most twice (`repairUnreadView`).

Simulator, as LISTs and seconds:

| Files, files in a directory, marker | Before | Only fix 1 | Both |
|---|---|---|---|
| 800,000, 40, no markers | 1,199, 6.7 | | |
| 800,000, 40, last | 3,275, 63.6 | 2,514, 15.1 | 2,526, 13.8 |
| 800,000, 40, first | 2,132, 13.2 | 2,022, 13.6 | 2,100, 13.3 |
| 240,000, 40, last | 635, 15.0 | 637, 8.4 | 607, 8.4 |
| 240,000, 40, first | 576, 11.4 | 718, 10.4 | 626, 7.7 |
| 100,000, 1,000, last | 312, 16.9 | 316, 5.0 | 312, 4.7 |
| 100,000, 1,000, first | 231, 6.7 | 262, 6.4 | 238, 6.9 |

Three workers and the emulator on three cores, with 800,000 files and the marker first. The machine's load average was 65 to 165 on 32 cores.

| Build | Seconds | LISTs |
|---|---|---|
| e32fee3, alternating with the last row | 34.2, 15.6, 16.2 | About 1,080 |
| Before | 68.2, 59.5, 58.8, 56.9 | About 2,900 |
| Only fix 1 | 61.7 | 3,648 |
| Only fix 2 | 30.2 | 2,102 |
| Both | 23.6, 20.8, 18.6 | About 2,090 |

**Wrong guess:** the simulator's 63.6 s looked like the real 60 s, and fix 1 cured it there. On real processes it changed nothing. There the marker
was one of the 40 files, so pages ended at directory ends, and the simulator's 41 keys did not. Only a trace of the real run showed cause 2. It probably also explains why an earlier
third pass made Spark's order slower. Repairing views that have been read too gained nothing clear (14.5 against 15.1 s), and was left out.

Checks: two scripts and the former known-issue test, which keeps its limit. Each part of the change fails one of them when it is removed. 10,000 seeds had no failure.
The second pass stays, so a first listing still takes twice the LISTs.

## What remains

A marker that is rewritten and restored while the cache reads nothing in between looks unchanged
(`TestKnownIssueMarkerIsRewrittenAndRestoredUnread`). Closing that takes a sync at every revalidation.
