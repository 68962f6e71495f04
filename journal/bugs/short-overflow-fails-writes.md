# A short overflow fails writes and S3 reads

**Found by** the developer of the [fix for native reads](refusals-renew-the-excess.md), who left two marked tests.

**How it showed.** A write or an S3 read got `SlowDown` as soon as a worker's queue overflowed. The audit's scenarios `overload` and `rolling -strict -all-interfaces` failed with it.

**Cause.** The router repeated only a native client's read. A write's refusal can come from a later step, and waiting S3 requests could fill their endpoint.

**Fix.** Every client's refused request is repeated until it is 18 s old.

- A write needs no error of its own, as had been assumed. `ErrThrottled` from any step already promises that it was not applied, and the audit checks that.
- It returns to the same worker, which orders the writers of its path.
- At most 512 S3 requests of an endpoint wait like this, a quarter of its least limit on requests in progress.

**Result.** Both scenarios passed unchanged, once each, on four cores of a busy machine. The old code was not run beside them. Calls on a mount still waited up to 167 s in `rolling`, as they [did before](check-of-backoff-and-restarts.md).

**Limit.** A body that cannot be read again is not repeated, and that of an S3 PUT cannot. In `overload`, 65 S3 writes got `SlowDown` before any fault, when the cores were saturated. S3 clients repeat those.

**Tests.** `TestWriteOutlastsShortOverflow`, `TestS3ReadOutlastsShortOverflow` and `TestRefusedS3RequestsLeaveRoomForHits` fail without the fix.

**Cost.** In a lasting overload, `SlowDown` comes later, and each call is refused several times: 226,000 refusals for about 50,000 rejected writes in `overload`.
