# A failed listing was the end of the directory

**Found by** the tester of the leads. After a LIST got `NoSuchBucket`, `scandir` ended without an error at 32,765 of 49,999 remaining files.

**Cause.** That error became `ENOENT`, which glibc's `readdir` takes for the end.

**Fix.** A READDIR reports it as `EIO`, and logs the cause. It costs nothing.

**Test.** `TestRepliesFollowTheCurrentState/failed-listing` failed without the fix.
