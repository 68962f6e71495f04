# An idle client took two changes of its cluster for another cluster

**Found by** the tester of the cluster's fixes. It came from the fix of [reused addresses](other-cluster-at-reused-address.md).

**How it showed.** An idle gateway answered 503 until its restart, after a rolling change of `--store-endpoint` and a later restart of all workers, or after
a new peer secret and a later deletion of the ring document. One with a ring of `9298d90` did not adopt a restored ring.

**Cause.** A client compares a new ring with that of its last request. Each event leaves one sign of the cluster's identity, and two leave none.
In the third case, every worker accepts a ring without a branch, so the answers of the restored ring counted as objections to it.

**Fix.** The ring document has an origin ID (S13), which a client accepts in place of those signs. It changes when a joiner with another store endpoint adds itself,
as on a copy, or a process that has never been a member creates the document. For a ring without a branch, an earlier epoch of the candidate's branch is no objection.

**Rejected.** If idle clients polled, one would move to a copy at the original's URL during any downtime of the original, and not only during a request.

**Tests.** `TestIdleRouterFollowsItsOrigin`, `TestRouterWithoutBranchAdoptsRestoredRing` and `TestScriptOriginOutlastsEventsOnOneStore` failed without the fix.
`TestScriptWorkerOnCopyHasItsOwnOrigin` guards the other side. The tester's script holds. Its third case added a worker of `9298d90`, which now stays out, so it was run with a present one.

**Cost.** Two fields in the ring document.

**A document that was deleted while no worker ran** took the origin ID with it. Each worker now saves the ID in `origin.json`, and gives it to a document that it creates, if its peer secret, control prefix and
store endpoint are those that it had then. A client that had made a request would follow such a ring anyway. A copy of the store without its control objects has a new secret, and so a new origin.
`TestIdleClientFollowsNewRingDocumentAndLaterSecret` checks both with real processes, and failed without the fix. It costs one small file.

**Limit.** A worker with a new data directory knows no origin, and one with a directory from before the new secret must not use it, as the tester of these fixes showed. If it creates the document, a client that has also missed a new peer secret gets the
answers of another cluster, and must be restarted (`TestKnownIssueIdleClientLosesItsOrigin`). The fix of the first case, with a new store endpoint, [lost writes and is undone](backup-at-former-url-got-writes.md).

**A test that this made flaky.** `TestWorkersFollowReplacedPeerSecret` expected a refusal, and failed on two cores, where the client followed. By the code, a running worker had then replaced the deleted
document and kept its origin. The test now compares the origins, and requires success if they are equal and the refusal otherwise. The tester of the operator's tools found it weaker, since it passes
if every cluster has one origin. `TestIdleClientFollowsNewRingDocumentAndLaterSecret` fails with that mutation.
