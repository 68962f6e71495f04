# A restored ring document split the cluster into two serving rings

**Found by** the tester of backups and restores. After a restore from epoch 3 to epoch 2, an added worker wrote another epoch 3 of itself
alone. The others served again under theirs, every health check passed, and 20 of 20 reads returned overwritten bytes.

**Cause.** Epochs were compared by cluster ID and number only.

**Fix.** Each epoch has a random ID and its predecessor's. A worker whose store returns an older epoch, or one that contradicts a known
one, ends its incarnation. The next one replaces the document under a new cluster ID, as after a deletion (S9). Comparing members instead
would miss a fork that is already one epoch further.

**Tests.** `TestScriptForkedDocumentStartsNewCluster`, `TestScriptRestoreAndJoinLeaveOneRing` and `TestScriptOlderDocumentRenewsNothing`.
The first two fail under the mutations of S9. The last used to expect a ring that stays stopped, and now expects the new cluster ID.
The tester's script now shows 0 of 20 old reads.

**Cost.** A restore, or one stale read of the document from a store that is not strongly consistent, stops the ring for a store lease.

**A worker that has missed every epoch since the backup** reads the bytes that it has always read, and renewed its lease at once. Last-Modified would not
help, since a restore of the store's files keeps it. Now a worker that has had neither grants nor a read for 0.8 s beyond its lease gets no arbitration lease
for 2 s, in which any other worker finds the restore and replaces the document. `TestScriptRestoreGivesRemovedWorkerNoLease` fails under the mutation of that
rule. The cost falls on a worker that returns from a pause or a store outage and has also lost its witnesses: its cached paths wait up to 2 s longer.

**If no other worker read the document in that time,** the worker served from metadata that lacked their writes. Its store and its silent peers answer exactly as if those had crashed
during its lapse, without a restore, so it must do what is safe in both cases. A worker to which no witness has granted a lease in a long lapse now has no arbitration lease until one does. If it writes
an epoch instead, as it does to remove them, that counts as following a skipped one, which drops its metadata.

A first form ended the incarnation after 2 s without a grant. It passed the simulator too, but would restart every worker of an overloaded ring at once, so it was not kept.

`TestScriptRemovedWorkerShowsNoOldVersionAfterRestore` broke P2 without the fix, and catches two new mutations of S9. Seeds 1 to 11,000 pass. With real processes and a pause but no partition, the bug
did not show on either build.

The tester of this fix showed it with real processes behind a partition, and found a gap. If the store failed the worker's put and applied it after the retry, the worker did not recognize the epoch as its own, and
about 520 of 1,340 reads were old. Now any epoch that follows one of its proposals counts. `TestScriptRemovedWorkerShowsNoOldVersionAfterItsLatePut` failed without that, and the tester's script holds.

The cost falls on a worker that has lost the store for over 1.4 s and every witness. After a store pause of 4 s in which all other workers were killed, in one run each, the last of 20 reads took 0.7 s on both
builds with 2 workers. With 3 it took 2.5 s against 2.6 s, and the first 2.4 s against 1.8 s.

**Open.** Removed workers that reach each other renew their leases as before (`TestKnownIssueRestoreWhileRemovedWorkersAreCutOff`). They cannot tell that from a store outage in which the others crashed.
To require all witnesses would drop every survivor's metadata after each crash during an outage. The only member of a ring has no witness to ask, and would drop its own after each outage.
A removal and a restore that both fit in the 0.8 s go unnoticed too.
