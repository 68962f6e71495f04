# Reads fail while a proxy closes one worker's store connections (open)

**Found by** a reading of the store client's retries, and now shown with real processes.

**How it shows.** A proxy accepts the store connections of one worker of three, and closes each without a response. Cold reads that this worker owns get 503, in 2 of 2 runs.

**Cause.** A read is retried for long enough to outlast the worker's drain only if its dial fails. One that was sent gets four attempts, which end sooner.

**Not built.** The worker cannot tell such a proxy from a store that drops requests because it is overloaded. Retries outside the retry budget would multiply that store's load.

**Test.** `TestKnownIssueProxyThatClosesStoreConnectionsFailsReads`.
