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

**Open.** If no other worker reads the document in that time, the worker serves from metadata that lacks their writes
(`TestKnownIssueRestoreWhileRemovedWorkerIsCutOff`). Its store and its silent peers then answer exactly as if those had crashed during its lapse, without a
restore. Only a restart of the incarnation is safe in both cases, and that would add a store lease to every recovery from a store outage with lost witnesses.
The same holds if the removal and the restore both fit in the 0.8 s.
