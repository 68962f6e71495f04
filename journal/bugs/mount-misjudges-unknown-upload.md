# The mount misjudged uploads with an unknown outcome

**Found by** the tester of the connectors.

- `close` succeeded although every request had failed, if the cache showed equal bytes. The store had no such file, or an old
  commit marker. The mount compared without a sync, and accepted the version that it had started from.
- If the store applied a failed upload later, the mount took it for another client's. An appender got `ESTALE` for ever, and
  two SQLite connections read different files. The comparison was made only within the failed call.

**Fix** (`internal/cli/fuse/uncertain.go`). A file keeps the digest of each such upload. After a failed condition, and at a
lookup that finds another version, it syncs or stats, and continues from a version that has one of the digests and is not its base.

The first attempt adopted only for overwrites, since equal bytes may be another client's. That made the second symptom the
result of every lost response. A token in the user metadata would be exact, but would show on users' objects. Building on
equal bytes destroys none of another client's, so adoption is refused in only two cases: an exclusive creation, and an
append whose version the owner remembers as an acknowledged write, [unless its own reply was lost](mount-lost-reply-blocks-appender.md). Appends have since got
[such a token](mount-lost-reply-blocks-appender.md#equal-appends-counted-as-one).

**Tests.** `TestWritePath//rewrite-of-equal-bytes` and `late-upload` failed before the fix. The three scripts hold.

**Cost.** After such a failure, a hash of the spool and possibly a download.
