# A check of four simultaneous changes to coherence

Restored replicas (R24), relayed renewals (R8), view servers that answer for owners (R20) and freshness rules (R19, R21, R22) were written at the same time, by different authors.
This is a model's review of their interactions. It found no wrong answer about a file.

## Found and fixed

| Bug | Test, which failed without the fix |
|---|---|
| The size of a batch of revocation replies omitted the versions under immutable rules. When 10 large views moved from one server, the reply had 21 MB, and the transport drops any over 16 MiB. Replies beyond a batch's size still lose those reports, which are best effort. | `TestScriptBatchedRepliesWithPromisesFitAMessage` |
| [Overlapping listings left an unchanged key uncached](overlapping-listings-leave-key-uncached.md). | `TestOverlappingListingsLeaveNoKeyUncached` |
| After a reload of the keys, an open connection listed the freshness rules of grants that its key had lost. | `TestOpenClientFollowsItsKeysGrantsAndStrictness` |
| A running client kept the strictness that its key had at the start. Workers enforced a new one, but a mount went on caching directories, and a key that had lost it stayed strict. A client now learns it with the ring. | The same |
| The reloadable key set accepted an empty secret from the store's credentials, which its predecessor had ignored. | `TestKeyWithoutSecretIsIgnored` |
| The mutation "S5: only epoch 1 skips the timeout" applied but did not compile. `TestEveryEditStillApplies` cannot see that. | The mutation |
| 16 of 6,000 seeds reached `marker_evicted`, so 1,000 seeds miss it with a probability of 7%. Now 63 of 4,000 do. The rarest branches have 40 of 4,000, `epoch_skipped` 41. | |

## Suspicions that reading ruled out

| Suspicion | Why it does not hold |
|---|---|
| A late, repeated or reordered bulletin renews a recalled path. | It carries no entry, and its life counts from the send time of the call. An acknowledged recall has removed the path, or marked it in the fetch in progress. Any other recall excludes the owner. |
| A restored replica misses a recall, a sync or a joiner. | The digest is compared with the snapshot of the event that records the recipient. Whatever was not granted, or was revoked since the send, is removed. A joiner is added to the old epoch and to the new one. |
| A restored replica keeps an extension from earlier rules. | Its retirement clears both expiries. |
| A view server answers ahead of an owner's replica. | A changed path stays dirty until its round, which waits for the recalls. |
| A batch understates the delay of one reply. | That makes watermarks seem later, so it only adds conflicts. |
| A known run hides a change, or has wrong offsets after the control prefix is filtered out. | The digest is keyed and covers all of the text. Each filter builds a page without runs. |
| A caller shares a request that is in flight. | A round is closed before it is sent, at both levels. |
| An inline event needs a lock that its caller holds. | No caller of `Inspect` or `readState` that was read holds one. This was not checked exhaustively. |

## Runs

All were on a machine with a load average of 60 to 600.

| Run | Result |
|---|---|
| 30,000 seeds before the fixes, and 10,000 others after them | No failure in 18.6 and 6.0 million replies |
| All 324 mutations, at several commits | Each is caught. Most ran with 40 seeds, so a script's own assertion counted sooner than by default. "R14 The last pass ends where the one before did" needs seed 1768, and still has no script. |
| 2,000 seeds forced to ask view servers, with pages of 1 to 3 keys, rules in half, and more faults of relays and rings | No failure. 1,883 relayed a renewal, 1,838 restored a replica, and 272 served beyond the default bound. Seeds now also hold back `relay` and `revoke_batch`. |
| `TestHotKeysUnderFaults`, 11 workers, 10 faults | No violation. Its 830 reads a second were too few to be relayed. |
| The same with lowered thresholds: 15 faults, and 5 under the race detector | No violation and no race, and no healthy worker was removed. Both levels of relays were in use, except the second for listings under the race detector. With a combiner that shares the request in flight, it fails in its first fault. |
| `verify` on MinIO and on versitygw, over TLS, with the race detector and a restart of the store | No violation in 21,000 and 25,000 requests, no failed listing and no race |
| The audit: `-scenario overlap -rules -partitions`, 6 workers | No violation in 3.6 million observations |
| The audit after the fixes: `-scenario rolling -strict -all-interfaces`, 5 workers on 4 cores | No violation in 1.2 million observations. At a load average of up to 600, a read on the mount took up to 80 s and a write 143 s, against 12 s and 11 s through the other interfaces. The cause is [the directory's lock](mount-writes-queue-on-directory-lock.md). |

## Verdicts

- **`TestPeakMessagesPerWorkerAreBounded`: rejected in part.** The limit went from 12 to 20 because of a run with 300 workers. The default size measures 6.6, so a tripling would have passed. It is 12 again for up to 100 workers.
- **`TestLoadOfOverlappingListingsWithFaults`: the test is right.** Its pauses failed in 4 of 16 seeds both before and after the four changes. The system is fixed.
- **ae1358d, a joiner's proof: confirmed.** It only adds lapses. A joiner's lapse uses the store lease even with an outage lease, which is the safe side.
- **27888b5, departed directories: confirmed.** A client can follow a copy of the store only if a directory that left within about a poll interval has joined it, and no known member answers.
- **d76bca8, marker repair: confirmed.** The repair is an ordinary refresh, whose round reclaims the ranges. It runs at most twice.
- **a34e1b1, the delete guard's batches: confirmed.** Both calls that a request waits for are still charged to its caller.
- **07b009d, the reload of keys:** the three bugs above. The rest is confirmed.
