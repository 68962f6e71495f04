# A move out of the mount deleted a direct write that it had not copied

**Found by** the testers of the mount and of the connectors. One `ls` during `mv` was enough. So were an earlier read of the
same name, `mv d/* out; rm -r d`, and a directory that was listed as empty. Repeating `rm` always deleted the file, and the
guard ended silently after 24 hours or 262,144 files.

**Cause.** The guard inferred a copy from "every file of the last listing was opened", and admitted everything without a record.

**Fix** (`internal/cli/fuse/history.go`). For each name and version, the mount records the last listing that omitted it. It
refuses to unlink a direct version that a listing or an open may have missed, until it has been opened. Evicted
records are merged into an interval per directory, within which every direct write is refused.

Counting every listing for ever was rejected. The owner remembers only its recent writes, so a job that polls its
checkpoint directory could not delete old checkpoints that came through the cache. A listing therefore counts for 10 minutes,
and for ever if it was empty or a file under it has been read since.

**What remains.** An `unlink` does not say which copy it completes. So the guard misses a copy made on another mount or before
a restart (`TestKnownIssuesOfMount/move-across-remount`), a file that another process opens between the copy
and the removal (`move-beside-reader`), a copy that opened nothing and is over 10 minutes old, and a store whose clock is over 2 s ahead.

**Tests.** `TestNamespace/missed-direct-write` and `copy-of-empty-directory` failed before the fix. `TestHistory` covers
ages and eviction. `plain-removal` used to require that a direct write just after a listing is removed, which is
the refused case. It now writes before the listing. The three scripts hold.

**Cost.** With a listing just before each write, `rm` of the unread file was refused for 20 of 20 direct writes (0 before) and
0 of 20 writes through the cache. The history holds 8 bytes for each of up to about 8 million listed names.
