# A write that MinIO has applied is reported as not applied

**Found by** the tester of the operator's tools, a model.

**How it showed.** MinIO 2025-01-20 was stopped with SIGTERM and restarted 20 times under PUTs through the cache. 82 PUTs got 499 `ClientDisconnected`, and 27 of them were stored,
although a 4xx status means that a write was not applied. Listings and `policy set` failed with that status too, instead of waiting.

**Cause.** MinIO cancels its running requests when it stops, and answers 499 whatever they have done. `convertError` in `internal/store/errors.go` took every 4xx status that it
did not know for a definite rejection, and passed it on.

**Fix.** A status that HTTP does not define proves nothing, so it is `ErrInternal`, like a lost response. That covers the private statuses of proxies too, such as 444 and 460.
A write then has an unknown outcome, and a read is repeated.

**Test.** `TestCanceledStoreRequestHasAnUnknownOutcome`, which failed without the fix.
