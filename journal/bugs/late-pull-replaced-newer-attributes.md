# A late pull replaced newer attributes

**Found by** reading, in [the check of the handover](check-of-the-handover-and-the-outage-lease.md). It has not been shown on a cluster.

**Cause.** A path's new owner imported the previous owner's final attributes unless it had final ones itself. If it had meanwhile served newer, provisional ones of the same fingerprint, the path went back.

**Fix.** The import keeps only the bytes if the store has given this worker other provisional attributes for that version.

**What remains,** by reading: a provisional record that memory pressure has evicted before the pull ends, or one that arrives between the check and the import. Both also need a header that changes under one fingerprint without a sync.

**Tests.** `TestLatePullDoesNotReplaceProvisionalAttributes`, which failed without the fix, and `TestProvisionalAttributesContradictOnlyOtherAttributesOfTheirVersion`.
