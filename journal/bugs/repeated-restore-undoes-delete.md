# A repeated restore brings back a file after its delete

**Found by** the tester of the core.

**How it showed.** A worker was cut off for 5 s during `ringcache trash restore`, which succeeded at another worker. A delete of the file was acknowledged.
The worker returned and restored the file again, in 4 of 4 trials. So did a paused worker whose copy the store applied late.

**Cause.** `Router.RestoreFromTrash` repeats a restore whose outcome is unknown, and reports success. The first attempt commits with `object.LocalCaller` as its confirmer,
so it never checks that its client still waits, and its `If-None-Match: *` holds again after the delete. A confirmation would not stop a copy that the store has already received.

**Fix.** A restore [is confirmed by its client](repeated-purge-deletes-later-copies.md), which records whether it has confirmed. A call that is lost before that is proven not applied, and is repeated.
After that, the result is `ErrInternal`.

The repetition that compared the destination with the copy is deleted. Keeping it as a check without a write was considered: equal bytes can come from another client's restore
while the store still holds this one, so they prove nothing.

**Tests.** `TestRepeatedRestoreSparesLaterDelete` fails without the confirmation, and `TestRestoreThatTheStoreHoldsIsNotRepeated` if a confirmed call is repeated.
`checkCrashAfterRestore` had required the success of that repetition, and now requires `ErrInternal`.

**Cost.** A round trip. A restore whose worker crashes during its last request now fails with an unknown outcome, as a PUT does.
