# A failed write made a later direct write count as a write through the cache

**Found by** the second tester of the endpoint's fixes. It came with [the recognition of retries](retried-put-counted-as-direct-write.md).

**How it showed.** A PUT or copy got 500 and was not applied. A direct write followed, a reader got the old version, and another client rewrote the new bytes. The reader's delete got 204, or its next range had the new bytes.

**Cause.** The owner identified a retry by its body's size alone, which is 0 for every copy and completion.

**Fix.** The recognition of retries is removed, so its needless refusals are back.

**Test.** `TestUnappliedPutDoesNotHideADirectWrite` fails without the fix.
