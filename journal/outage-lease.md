# The outage lease

A file under a long rule needs no store request for hours, but every worker stopped answering 10 s into an outage of the store, when its
store lease ended. `--outage-lease L` lets a complete ring go on for L. The rule is S15 in `membership/doc.go`.

## Why it is off by default

A ring that serves without the store cannot be told from one that has crashed, by a worker that reaches the store and none of its members.
That worker must wait L instead of 10 s. This follows a crash of all workers, a deleted ring document, and the very first start, since a
missing document can be a deleted one. `ringcache confirm-stopped` ends the wait on an operator's word. A flag for that was rejected: it would stay
in a deployment's configuration, and make every later start unsafe.

## Where it differs from the first design

| First design | Built | Why |
|---|---|---|
| The timeout starts when a member of each unsettled epoch has acknowledged | A member stops granting before its put, and the document says what remains (`EarlierOutageLease`) | Every adopter can then use its own timer, without messages. The field also carries the wait when L changes to 0, and past a joiner that never saw the earlier epoch. |
| Separate grants | The answers to heartbeats, as for S13 | Members that are not witnesses are asked only once the last read is a third of a store lease old. |

A put can be applied at any later time, so a proposer grants nothing until it has adopted that epoch. Two rules keep this from disabling the lease.
A member writes no epoch while its polls fail, or a pause of one worker in the outage would end the lease of all. And a proposal that was never
concluded is written again once the store answers, even if it no longer changes anything.

A drained ring first restarted without the wait, because its last member had written the last epoch. [The check](bugs/check-of-the-handover-and-the-outage-lease.md) showed that a restored backup of such a document
looks the same, and lets two rings serve. The shortcut was removed: an orderly restart of all workers now takes the lease, or `confirm-stopped`.

## Limits

- One worker that stops for over 10 s ends the lease for all, until it answers again. After a crash that is the end of the outage.
- In an outage, each worker asks every other about three times per store lease: calculated, 90 heartbeats a second and as many replies in a ring of 300. Rings above 16 were not run.
- Absences, listings and commit markers end at the staleness bound as before. A mount needs listings for the directories that it does not know.

## Checks

A quarter of the simulator's seeds have an outage lease of 2 to 4 store leases, and repeatedly cut the running workers off from the store, while new ones reach it.
Each of the 12 mutations is caught by a script; 10 break the lease invariant there, and the two of the proposer fail an assertion on the lease's end.

One seed in the first 5,000 broke the invariant, through a gap in S13 that is older than this rule: see `bugs/check-of-the-freshness-rules.md`. After that fix, 7,000 seeds passed.

Four real workers had `--outage-lease 15m` and 5,000 pinned immutable files, and the emulator was stopped for ten minutes. All 5,808 native and 5,408 S3 reads in that time
were right, the slowest in 0.1 s. That was one run. `TestOutageLease` pauses the store of three real workers for 15 s, kills them all, and confirms that they have stopped.

## A lost document, and a restore within the lease

Both were assumptions. Each had a rule after all, and each leaves a smaller case for which none exists.

**A restore within L of the last ring change.** A cut-off ring is replaced by a worker that reaches only the store. Before L has passed, the document is restored and the old ring reads it, so its lease never lapses
and S13 does not apply. The newcomer, which has lost the store meanwhile and lives on its own outage lease, settles by its timer. `TestScriptRestoreWithinTheOutageLeaseSettlesNoLaterEpoch` broke the invariant so.

A wait for an outage lease now ends only with a store read that starts after it. If that read shows the newcomer's epoch, no restore has come within L, so the old ring has lapsed and needs S13's proof.
It costs at most one poll, a second after a wait of minutes, and nothing without the flag. What remains is a restore that a second restore undoes between two reads of the newcomer: its reads are then those of a run without any.

**A lost document and a shorter lease.** Only the document told a newcomer of L. Each worker with the flag now records it in the object `outage-lease` before it starts, and a first epoch waits for the recorded value.

| Option | Verdict |
|---|---|
| A field of `policy.json` | Rejected. Operators edit, delete and restore that object, and it would need a new format. |
| Lower the record once a ring with a shorter lease has settled | Rejected. A worker with the longer lease can be waiting outside that ring, and found the next one without a record. So it only rises, and `confirm-stopped` ends a needless wait. |
| Read it whenever a worker adds itself, which would also cover a restored document | Rejected. Since it only rises, every restart of all workers would wait for a lease that was given up long ago. |

**No rule covers the loss of the whole control prefix.** Run A: the first start of a cluster with L = 0. Run B: a ring with a lease L is cut off from the store and from the newcomer, and the prefix is emptied,
or restored from before L. The newcomer has the same flags, an empty disk, the same answers from the store and no message in both. It must serve within seconds in A, and not for L in B. The old ring receives nothing that
it would not in a plain outage, through which it must serve. Waiting for the largest permitted L at every first start would be safe, and would charge that to everyone who has no outage lease.

Two existing scripts cut a ring off and restored its document in the same instant. The new read shifted their random numbers, and a poll that was in flight saw the restore, which ended that worker rightly.
They now let such polls arrive first. Their assertions are unchanged.
