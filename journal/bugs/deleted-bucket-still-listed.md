# A deleted bucket was still listed

**Found by** the tester of the S3 endpoint: after DeleteBucket, a listing got 200 until the staleness bound.

**Cause.** DeleteBucket went to the store and ended no view.

**Fix.** The router syncs the bucket before it returns, also if the bucket was already gone. That costs one prefix sync.

**Test.** `TestHealthyCluster/P2/DeletedBucket` failed without the fix. The tester's script holds.
