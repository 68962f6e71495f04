# The records of late requests block writes for 15 minutes

**Found by** the tester of the write path's fixes. **Open.** Each case is new with the [change of ETags](late-request-removed-equal-rewrite.md), and works on 0.2.0.

| How it showed | Cause | Test |
|---|---|---|
| The store answers two DELETEs of a lock file after 1.5 s, and fails nothing. The next `O_EXCL` creation on the mount gets `EIO` but is stored, so all later ones get `EEXIST`. | After a second, `unlink` reports its DELETE as abandoned. The store's answer does not remove that record. | `TestKnownIssueTwoSlowUnlinksBlockALockFile` |
| On versitygw, after one 500 at an `rmdir`, each `mkdir` of that name gets `EIO`, and a PUT of the marker 500. MinIO does the same after a failed overwrite of a marker. | Those stores refuse a multipart upload of a key that ends with `/`, so it has one layout. | `TestKnownIssueOneFailedDeleteBlocksADirectoryMarker` |
| The store answers a bulk delete of 34,000 keys with 500 for 42 s. After it has recovered, the worker refuses every overwrite and delete of every key with 503. | The table is full at 32,768 records, which all keys and clients share. | `TestKnownIssueFailedBulkDeleteBlocksOtherKeys` |
| After one failed delete or overwrite, a write of the same bytes to the class `GLACIER` gets 500. | An archived object cannot be copied. | `TestKnownIssueOneFailedDeleteBlocksAnArchivedRewrite` |
