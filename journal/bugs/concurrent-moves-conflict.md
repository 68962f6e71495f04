# Concurrent moves of equal bytes to one name failed with 409

**Found by** the tester of the clients' fixes.

**How it showed.** 39 and 40 of 80 moves raised `ConditionalRequestConflict`. The protection of a file that is moved back had introduced this.

**Cause.** A copy that leaves the ETag unchanged is repeated as a multipart upload, which any write of the key invalidates.

**Fix.** After a conflict, the copy is complete if the destination has another ETag, since a later write has replaced it. Otherwise it is repeated, up to 32 times.
Ignoring the conflict would lose the file when its cause is the other move's DELETE.

**Tests.** Three cases of `TestMover` failed without the fix. In the tester's case 0 of 80 moves fail.

**Cost.** A sync and a stat per conflict.
