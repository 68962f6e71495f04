# The read guard lost or misread its records

**Found by** the tester of the S3 endpoint and the tester of earlier leads.

| How it showed | Cause | Fix |
|---|---|---|
| A second range that ended with the file mixed versions | All such ranges had one position, so it counted as a new start | The position includes the length |
| A copy, or a rejected PUT, between two ranges mixed versions | Both erased the record before they ran | Only a successful write erases it. A copy only frees the delete. |
| A delete after a 304 removed an unread version | A 304 was not recorded | It is |
| A delete removed an unread version while the cache showed the path absent | The guard asked the cache, and then deleted without a condition | It asks the store, and sends no delete for an absent path |
| The first lookup of a new file gave 404 | The guard's own stat counted as a client's lookup, and left a tombstone | The same HEAD of the store, which leaves the cache as it is |
| A write through the cache during a long download caused a refusal | The owner was asked only about writes since the end of the body | It is asked about those since the request arrived |

**Tests.** `OtherRequestsKeepTheRecord`, `DeleteAfterNotModified`, `DeleteAfterCachedAbsence` and `DeleteIsNoLookup` of `TestHealthyCluster/Outdated`
failed without the fix. `TestReads` and `TestDeletes` have cases for the first and last rows. The testers' four scripts hold.

**Cost.** A delete after a read takes one more store request.
