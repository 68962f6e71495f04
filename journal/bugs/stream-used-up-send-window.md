# A stream after an early rejection used up the time for resends

**Found by** the tester of the fixes of the write path: on versitygw, a PUT that took its client 70 s got 503 after a stale ETag and one overlapping write. It came with [streaming](slow-store-timed-out-upload.md#streaming).

**Cause.** The 60 s for resends restarted only after the first attempt. If the store rejected that at once, the client's sending time fell into the second.

**Fix.** They restart after each attempt that began while the client was sending. Six rejections still end the write.

**Test.** `TestSendWindowRestartsAfterEachStreamedAttempt` fails without the fix. The tester's script holds. The fix has no cost.
