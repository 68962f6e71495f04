# A listing beside an open new file made old files undeletable on the mount

**Found by** the tester of the mount's fixes. After `ls` of the parent of `data`, while a new `data/report.txt` was open, `rm -r data` gave `EBUSY`
for every unread direct write under it. [The guard of moves](mount-move-deletes-missed-write.md) caused it.

**Cause.** The listing showed `data` on account of the unstored file, and skipped the store's entry as a duplicate. It recorded only the store's
entries, so it counted as a listing that had missed `data`.

**Fix** (`internal/cli/fuse/directory.go`). It records those directories too.

**Test.** `TestNamespace/listing-beside-new-file` failed before the fix, and the script holds.

**Cost.** None.
