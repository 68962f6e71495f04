# Reads in faults exceed the stated delays (open)

**Found by** the audit and the fault suite. Reads on a mount took 11 to 18 s where the Go client took 2 to 3 s. A silent zone took up to 6 s, and a crash among
workers of 64 MiB up to 8.5 s.

**The mount.** The suspected cause is confirmed. An `unlink` that a paused worker has accepted waits 10 s for it, and the kernel holds the directory's lock meanwhile.
A lookup of a healthy worker's file there took 10.8 s (`TestKnownIssueLookupWaitsForUnlinkAtPausedWorker`). The mount cannot release that lock before it replies.
Giving up once the ring has removed the worker would shorten the wait, but would make the outcome of more writes unknown. It was not built.

**Spread failures.** If the coordinator is among them, its successor must first notice that, and then repeats the probes. The longest takeover took 3.3 s in the
simulator (`TestKnownIssueSpreadFailuresExceedTheTakeoverTime`). No fix was tried.

**Small workers.** `TestFaultCosts` ran with three workers of 64 MiB at 5,000 operations a second, on three cores. With 450,000 files the warm-up did not end in
its 90 s. With 200,000 the cluster was overloaded before the crash, with a p99 of 2.6 s. The checked reads then took up to 1.4 s, and 2.6 s on the mount, and none
failed. So the takeover was on time, and the recorded 8.5 s were not reproduced apart from an overload.
