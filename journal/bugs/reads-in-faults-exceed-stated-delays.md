# Reads in faults exceed the stated delays (open)

**Found by** the audit and the fault suite. Reads on a mount took 11 to 18 s where the Go client took 2 to 3 s. A silent zone took up to 6 s, and a crash among
workers of 64 MiB up to 8.5 s.

**The mount.** The suspected cause is confirmed. An `unlink` that a paused worker has accepted waits 10 s for it, and the kernel holds the directory's lock meanwhile.
A lookup of a healthy worker's file there took 10.8 s (`TestKnownIssueLookupWaitsForUnlinkAtPausedWorker`). The mount cannot release that lock before it replies.
Giving up once the ring has removed the worker would shorten the wait, but would make the outcome of more writes unknown. It was not built.
Nor was an `unlink` that returns once the next owner shows the path absent: if another client has deleted it, the pending DELETE could yet remove a rewrite of the same bytes. It would not help `mkdir` or `rename`.

**Spread failures.** There are two causes, if the coordinator is among them. When it fails before it has written a removal, its successor must first notice that, and then
repeats the probes. When it fails before it has settled one, the next round starts 1.5 s after the epoch, and also waits for the members that have failed meanwhile. The second
gives the longest takeover in the simulator, of 3.3 s (`TestKnownIssueSpreadFailuresExceedTheTakeoverTime`).

A **failed attempt** made the next candidate a standby. It probed too, wrote a removal that was 0.4 s late, and collected the acknowledgments of an unsettled epoch.

| 40 seeds with 30 workers | Seeds over 2.4 s | Longest takeover |
|---|---|---|
| No standby | 5 | 3.27 s |
| It probes and writes | 1 | 3.27 s |
| It collects | 4 | 2.85 s |
| Both | 0 | 2.17 s |

But then a second worker contacts every member at each ordinary failure. Even when it collected only after a report, `TestScaleOfRingChanges` failed with 19.6 links per worker in one
crash among 300, against a limit of 18, and `TestColdListingOutlastsCrashAndRestartByOneList` with 1.17 s against 1.1 s. It was dropped, since the rare case is only a second slower.

**Small workers.** `TestFaultCosts` ran with three workers of 64 MiB at 5,000 operations a second, on three cores. With 450,000 files the warm-up did not end in
its 90 s. With 200,000 the cluster was overloaded before the crash, with a p99 of 2.6 s. The checked reads then took up to 1.4 s, and 2.6 s on the mount, and none
failed. So the takeover was on time, and the recorded 8.5 s were not reproduced apart from an overload.
