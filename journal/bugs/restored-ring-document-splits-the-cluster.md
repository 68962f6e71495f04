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

**Open.** A worker that has missed every epoch since the backup reads the bytes that it has always read, so it renews its lease until
another worker has polled and replaced the document. `TestKnownIssueRestoreWhileRemovedWorkerIsCutOff` shows it. Last-Modified would not
help, since a restore of the store's files keeps it. A worker that skips epochs cannot check their IDs either, but it drops its metadata.
