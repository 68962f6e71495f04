# A refused part fails at once, or leaks a slot

**Found by** the tester of the repeated writes, by reading. It is new with them.

**Symptom.** If the first worker's queue refused an `UploadPart`, a native client failed it with `SlowDown` at once. A gateway repeated it, but never released
its slot, so after 512 such parts it would repeat no refused request.

**Cause.** The first attempt had a zero `retrier`, without `newRetrier` and `finishRetries`.

**Fix.** It calls both. No other caller lacks them.

**Test.** `TestPartOutlastsShortOverflow`.
