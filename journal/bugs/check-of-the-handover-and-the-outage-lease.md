# Check of the attribute handover (R25) and the outage lease (S15)

A model that wrote neither rule read both, turned its suspicions into scripts, and tried them on real processes.

## S15: findings

| Finding | Evidence | State |
|---|---|---|
| A backup from before the lease was raised is restored while the ring lacks the store. A new worker with the right flag took the lease from the document, and served after 10 s. The documented assumption allowed this restore. | Four scripts broke the lease invariant. On real processes the new worker was ready after 17 s, and the old ring returned the old content after an acknowledged write. | Fixed: a worker also waits for its own lease if the document's is shorter. The real run then took 53 s, and the old ring answered nothing. The price is one wait, or `confirm-stopped`, when the lease is raised. |
| `confirm-stopped` covered only the current epoch. After a crash of all workers that one still has the dead, and the epoch that removes them waited for the whole lease. | A script that restarts one of five. Three real workers that all restarted did not show it. | Fixed: it covers the worker's later epochs. |
| The backup is of a drained ring with the same lease. | A script | Open, with a marked test |
| The document is deleted, and a worker starts with a shorter lease. | A script | Open, with a marked test |

In both open cases the store shows the new worker exactly what a harmless start would, and the old ring must lack the store that the new worker reaches.
The first can be closed by adding `len(m.current.Members) == 0` to the condition of `getUnrecordedOutageLease`. Every orderly restart of all workers would then wait for the lease
or for `confirm-stopped`. That was not done: it trades a restore of a file that the manual says not to back up for a long wait in each upgrade. The second needs a record outside the lost document.

## S15: what held

- 400 simulated runs on rings of 1 to 24 began with a store outage, and had eight steps each: a partition, one side regaining the store, a crash and restart, a pause, a join with or without
  peers, a deleted document, a drain. None broke the lease invariant, and all converged. They were not kept, because the seeds have the same faults on smaller rings.
- Three real workers with a lease of 45 s lost the store, and a fourth reached it. It served after 53 s, or 47 s with a deleted document, and the old ring then answered nothing. Each ran twice.
- Drift was checked by reading: a grant is timed from its request on the holder's clock, and every settlement timer adds the drift. The flag is limited to 24 h, so nothing overflows.
- With a lease of 0, by reading: no grant is requested or given, the expiry is the store lease, and no document has the new fields. Two things differ. A worker waits for the lease
  that a document names, and the fix of S13 defers the rounds of a worker whose store lease has lapsed.

Not tried: the mount and listings in an outage, and more than four real workers.

## R25: no wrong answer

A write through the cache cannot outdate final attributes, because it has a later Last-Modified, and so another fingerprint. Only a sync after a change without a write depends on R25.

| Check | Result |
|---|---|
| Four real workers behind proxies that change a header of single keys. Twelve S3 readers, path syncs, prefix syncs and rewrites of equal bytes ran during drains, double drains, pauses within a drain or join, crashes, and removals with a return. | Two runs of 130 s: 95 faults, 409,286 reads, 19,150 path syncs, 1,414 prefix syncs, 1,268 rewrites. No read missed an acknowledged sync or write, and none went back. Each run had 5 failed reads, which were not classified and include those cancelled at its end. |
| `TestDelayedHandoversMissNoSync`, which is new: the request, the export and the import are apart, with syncs and ring changes between them. | 300 seeds and 12,182 imports had no outdated attributes. It keeps 100 seeds. Without the recipient's check of path syncs 234 of 300 fail, without that of third owners 211, and without the repeated announcement 2. |

Without the recipient's two checks of syncs, the same real run had 1,232 outdated reads in 285,451. That harness is not in the repository.
In the first real run the writer stopped after 53 rewrites: the test's header was no valid encryption method, so a copy to the trash failed. The second run changed user metadata instead.

Removing the recipient's check of ownership, or of R16 at `askedAt`, fails nothing. The check of R16 at each read repeats the second, and the sender's ranking covers the first.

One gap was found by reading and not reproduced. A recipient can serve newer attributes that it does not keep as final, and then import older ones from a late pull. That needs a header that
changes under one fingerprint without a sync, or a write outside the assumptions, and a sync ends it.

## The proofs

- *New files* (`attributes-of-new-files.md`) holds for a bucket without versioning: the two histories differ only in a HEAD or GET of that key. It proves nothing for versioned buckets, and says so.
- *The return after a crash* (`attribute-handover.md`) holds only while a path sync leaves no durable or replicated record. It shows a price, not an impossibility, and says so too.

## Verdicts on changed tests

| Change | Verdict |
|---|---|
| `checkFinalAttributes` tries handovers | Stricter. Imported attributes keep their real start, and the comparison now runs on every path. |
| `TestPrefixSyncEndsFinalAttributes` uses a fixture | As strict: the same steps and assertions. |
| The dropped mutation of the sender's first rank | Accepted: the recipient's check of departures covers it. |
| `canRestore` and `recoveryBound` grow by the outage lease | Accepted. Both are unchanged without a lease, and follow the documented assumption and wait. But a quarter of the seeds no longer test the default. |
| `hideEpochs` hides documents longer in half its uses | Accepted: it reaches the skipped epoch more often, and no check changed. |
| `isImmutableAt`, and the rules of a restored document in the history check | Accepted: they change the model of the worker and of the rules in force, and only in runs with rules. |
| `hasProgressSince` counts the client that changes rules | As strict: one more client must progress, and only in the new test. |
| The audit accepts a refusal under an immutable rule | Accepted: only with `-rules`, and a refusal without that rule is a new violation. It takes every `EACCES` for such a refusal. |

The backup of a drained ring was closed afterwards, by the condition above: [outage lease](../outage-lease.md).
