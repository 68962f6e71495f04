# `/dev/fd/N` gave `ESTALE` after its own mount's `mv` or `rm`

**Found by** the tester who [checked the mount's lookups and locks](check-of-mount-lookups-and-locks.md). It was never released.

**Cause.** The check that keeps a bind-mounted file from serving a replaced version looked only at the path under which the file had been opened.

**Fix.** If that check fails, the open looks for a descriptor of the same inode that this mount has renamed or unlinked, and joins its path, its renames and its local copy (`reopenMovedVersion`).
So it needs no cached pages, which 0.2.0 did. A renamed version must be current under its new name.

**Test.** `TestRepliesFollowTheCurrentState/reopen-after-rename` fails without the fix.

**Cost.** An open whose check fails scans the mount's handles (not measured). A bind mount sends the same request, so it also shows a file that its mount has moved or removed, while a descriptor has that open.
For that reason, a removed version whose name has another file still gives `ESTALE`.
