# `trash restore` restores an earlier version than the last deleted one

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** The contents a, b and a were each written directly and deleted through the cache, within one second. The trash had two copies, and `trash restore` restored b.
With a, b and c it restores c. 0.2.0 does the same.

**Cause.** Both versions of a have one fingerprint, so `findOrStartCopy` in `internal/worker/trash/retain.go` reuses the first copy, although the path has a later one.

**Fix, partial.** A worker reuses an ended copy only if its newest copy of the path has the same version. It compares versions, not copies: a delete and an overwrite that both wait for one large version
would otherwise invalidate each other's copy at each repetition. The cost is a map of at most 8,192 paths.

**Test.** `TestNewestCopyIsTheLastDestroyedVersion` fails without the comparison. The tester's script passes.

**Open.** If another worker copies b, the first still reuses its copy of a: `TestKnownIssueReusedCopyIsNotTheNewest`. A fix needs a listing of the path's copies for each reuse, which was not tried.
