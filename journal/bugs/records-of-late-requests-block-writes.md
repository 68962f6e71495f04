# The records of late requests block writes for 15 minutes

**Found by** the tester of the write path's fixes. **Fixed.** Each case was new with the [change of ETags](late-request-removed-equal-rewrite.md), and worked on 0.2.0.

| How it showed | Cause | Test |
|---|---|---|
| The store answers two DELETEs of a lock file after 1.5 s, and fails nothing. The next `O_EXCL` creation on the mount gets `EIO` but is stored, so all later ones get `EEXIST`. | After a second, `unlink` reports its DELETE as abandoned. The store's answer does not remove that record. | `TestLockFileIsCreatedAfterTwoSlowUnlinks` |
| On versitygw, after one 500 at an `rmdir`, each `mkdir` of that name gets `EIO`, and a PUT of the marker 500. MinIO does the same after a failed overwrite of a marker. | Those stores refuse a multipart upload of a key that ends with `/`, so it has one layout. | `TestDirectoryMarkerIsCreatedAfterAFailedDelete` |
| The store answers a bulk delete of 34,000 keys with 500 for 42 s. After it has recovered, the worker refuses every overwrite and delete of every key with 503. | The table is full at 32,768 records, which all keys and clients share. | `TestFailedBulkDeleteBlocksNoKey` |
| After one failed delete or overwrite, a write of the same bytes to the class `GLACIER` gets 500. | An archived object cannot be copied. | `TestArchivedRewriteSucceedsAfterAFailedDelete` |

**Fixes, in that order.**

1. An owner that is still running a conditional delete of the path refuses the report, so `unlink` waits for that delete's answer. It then takes as long as the store, where it took a second.
   Withdrawing the record afterwards was rejected: the mount would have to keep its call alive, and so confirm a DELETE after `unlink` has returned. A report that crosses the answer in transit still leaves a record.
2. A marker whose multipart upload the store refuses is acknowledged with its one ETag, as in 0.2.0. A late DELETE can remove it, which loses no bytes (`TestKnownIssueLateDeleteRemovesADirectoryMarker`).
3. A full table moves its oldest records into at most two Bloom filters of 8 MiB, and refuses none of the worker's requests. A false positive costs a needless multipart ETag: by calculation,
   under one in 6,000 writes after a million failures in 15 minutes. An exact set of hashes would have had no bound. Clients' reports are still refused above 16,384 records.
4. A PUT [chooses its layout first](refused-rewrite-is-acknowledged.md), so nothing copies the archived object. A write that is still stored first, such as a completion, fails as before.
