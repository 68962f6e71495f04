# One unanswered copy blocked its client for 15 minutes

**Found by** the tester of the open leads.

**How it showed.** A copy of 4 bytes or a CompleteMultipartUpload that the store never answered held boto3 and the mount for 900 s. With all workers paused, an upload in parts took six times `RetryTimeout` to fail.

**Cause.** Server-side operations had one timeout for every size. The Go client repeated a step that the router had already repeated for `RetryTimeout`.

**Fix.** After 30 s without a first byte, the worker looks up the size, and allows one more second per 6 MiB. A fixed 30 s would fail large copies on stores that send no whitespace.
If the store fails that lookup too, the operation ends at once. The client does not repeat an unavailable step after `RetryTimeout`.

**Tests.** `TestSilentServerSideOperationTimesOutBySize` and `TestStepIsNotRepeatedAfterTheRetryTimeout` failed with the fixes taken out. The tester's case of the silent store holds.

**Cost.** A HEAD or ListParts per operation that is silent for 30 s. A silent store that copies more slowly than 6 MiB/s now gives an unknown outcome.

**A stall within the response.** The timeout ended with the first byte, so a store that then stalled was waited for 15 minutes. Each received byte now restarts it.
`TestCopyThatStallsAfterItsHeadersTimesOut` was an expected failure before, and `TestCopyThatSendsWhitespaceIsWaitedFor` checks the opposite case.
Each failed with its part of the fix taken out.
