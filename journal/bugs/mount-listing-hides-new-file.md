# After a listing, a new file was shown as the directory that it had replaced

**Found by** the tester of the mount: reads gave `EISDIR` for up to a minute.

**Cause.** To save a store request, a lookup took a name from a recent listing for a directory, without a stat of the name.

**Fix.** The hint is deleted, and every lookup begins with that stat. An exception only for emptied directories would have missed a file beside remaining keys.

**Test.** `TestRepliesFollowTheCurrentState/file-over-listed-directory` failed without the fix.

**Cost.** One HEAD for each walked directory: `find` over 20 directories sent 20 or 21 instead of 0 or 1. `TestWritePath`'s `tree-walk` required none, and now allows one for each.
