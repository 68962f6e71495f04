# A repeated restore brings back a file after its delete

**Found by** the tester of the core. It is open.

**How it showed.** A worker was cut off for 5 s during `ringcache trash restore`, which succeeded at another worker. A delete of the file was acknowledged.
The worker returned and restored the file again, in 4 of 4 trials. So did a paused worker whose copy the store applied late.

**Cause.** `Router.RestoreFromTrash` repeats a restore whose outcome is unknown, and reports success. The first attempt commits with `object.LocalCaller` as its confirmer,
so it never checks that its client still waits, and its `If-None-Match: *` holds again after the delete. A confirmation would not stop a copy that the store has already received.

**Test.** `TestKnownIssueRepeatedRestoreUndoesLaterDelete`.
