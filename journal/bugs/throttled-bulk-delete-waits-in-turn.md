# DeleteObjects waits in turn while the store answers SlowDown (open)

**Found by** the tester of the [single wait](bulk-delete-waited-in-turn.md). With SlowDown for every request under a prefix, 320 keys failed after 65 s, and 1,000 had no answer after 90 s. With status 500, 320 keys failed after 1 s.

**Cause.** `runForEachKey` ends a goroutine only at `ServiceUnavailable`, so each 32 keys use up their retries in turn. Ending it at `SlowDown` too would delete fewer keys for each request under ordinary throttling.

**Test.** `TestKnownIssueThrottledKeysOfABatchWaitInTurn`.
