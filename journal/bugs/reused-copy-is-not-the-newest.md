# `trash restore` restores an earlier version than the last deleted one

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** The contents a, b and a were each written directly and deleted through the cache, within one second. The trash had two copies, and `trash restore` restored b.
With a, b and c it restores c. 0.2.0 does the same.

**Cause.** Both versions of a have one fingerprint, so `findOrStartCopy` in `internal/worker/trash/retain.go` reuses the first copy, although the path has a later one.

**State.** Open. Test: `TestKnownIssueReusedCopyIsNotTheNewest`.
