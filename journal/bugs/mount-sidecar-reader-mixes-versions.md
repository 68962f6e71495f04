# In a sidecar, a read-only descriptor returned bytes of two versions

**Found by** the tester of the mount: a reader opened a file 50 ms after its only writer's close, a later writer changed it in place, and the reader got `22223333`.

**Cause.** A sidecar cannot tell its callers apart, so for 250 ms after a writer's open every lookup returns the shared file. The reader joined that, although it had no writer.

**Fix.** Such a reader gets `ESTALE` from the file's first change on.

**Test.** `TestRepliesFollowTheCurrentState/sidecar-reader` failed without the fix.

**Cost.** That reader fails where one of a stored version could have continued from the page cache. A reader that opens before the writer's RELEASE still counts as opened beside it.
