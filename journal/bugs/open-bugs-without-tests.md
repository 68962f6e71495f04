# Open bugs that had no test

**Found by** the review of the recorded bugs. Each was in the manual or the journal as a limit or an assumption. Each now has a marked test that was seen to show it. None is fixed.

## Two histories with equal observations

| Bug | The two histories | Test |
|---|---|---|
| A move deletes a direct write that it has not copied. The trash keeps it. | An outdated read whose record is lost or belongs to another client, and then a delete; or that delete alone. Summaries of evicted records [refused most deletes](../delete-guard.md). | `TestKnownIssueMoveAfterLostRecordsDeletesUnreadVersion` |
| An overwrite replaces a direct write that its client has missed. The trash keeps it. | A PUT that edits the outdated read; or one that is independent of it. | `TestKnownIssuesOfDirectWrites/OverwriteAfterOutdatedRead` |
| Writes reach two stores under one name. | [One name, one store](../assumptions.md) | `TestKnownIssueStoreReplacedUnderRunningWorker`, `TestKnownIssueReplicaWithTheSameNameJoinsTwoStores` |
| A resumed machine serves old versions. | [A clock runs](../assumptions.md) | `TestKnownIssueResumedMachineWithBothClocksStopped` |
| A store is stale after the probe, or gives a wrong 404, which is cached. | [The store is truthful](../assumptions.md). The test injects that 404, which versitygw gave four times and never again. | `TestKnownIssueStoreThatIsStaleElsewhereIsAccepted`, `TestKnownIssuesOfDirectWrites/WrongAbsenceIsCached` |
| Two rings serve after the control prefix is lost. | [A first start; or an emptied prefix](../outage-lease.md) | `TestKnownIssueLostControlPrefixHidesTheOutageLease` |
| MinIO's listings omit `a/b` beside `a`. | The key exists; or it does not. Every listing is equal. | `TestClusterOnMinIO`, `KnownIssueListingOmitsAKey` |

## A fix has a price, and was not attempted

| Bug | What a fix needs | Test |
|---|---|---|
| A repeated PUT with tags gets 403 under an immutable rule, although it is stored. | A read of the tags. With an ETag that is no MD5, a read of the object. | `TestKnownIssueRepeatedImmutablePutWithTagsIsRefused` |
| A move or append drops the ACL. | A read and a write of the ACL for each, and the permission for both. | `TestRewriteResetsACLAsTheStore/KnownIssueMoveDropsACL`, on moto |
| A repeated purge does not count what its first attempt deleted. | A record of that attempt which outlasts its worker. A restore, which had a similar bug, is no longer repeated after an unknown outcome. | `TestKnownIssueRepeatedPurgeOmitsItsFirstDeletes` |
| Old attributes stay after a late rewrite of equal bytes. | A lifetime for final attributes, at a HEAD per file and lifetime. | `TestKnownIssueLateRewriteKeepsOldAttributes` |
| Removed workers serve after a restore that no member has noticed. | A restart of the ring after every store outage of over 10 s. | `TestKnownIssueRestoreThatNoMemberHasNoticed` |
| A commit marker in a bucket's root publishes nothing. | A sync of the bucket. | `TestKnownIssuesOfDirectWrites/MarkerInBucketRoot` |
| A parent lists a directory that was just listed as empty. | Each change would revoke the listings of all ancestors. | `TestKnownIssuesOfDirectWrites/ParentListsEmptiedDirectory` |
| Go's `FS` hides `a/` beside the object `a`. | A second name for one of them. | `TestKnownIssueFSHidesKeysUnderAnObject` |
| Every write key chooses tags, storage class and KMS key. | A further kind of grant. Refusing them would break ordinary encrypted writes. | `TestKnownIssueEveryWriteKeyChoosesTagsAndEncryption` |

Two first versions of these tests did not show their bug, which was not traced: a parent's listing had a new directory once that had been listed, and the check on MinIO held once the hidden key had been read.
