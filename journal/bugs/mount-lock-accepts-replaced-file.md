# An `fcntl` lock succeeded on a file that another mount had replaced

**Found by** the tester of the mount, with a `mode=ro` SQLite connection that was opened beside a writer. After another mount's commit it returned the old rows.
The review of the causes got the same from a read-write connection, so a check of read-only descriptors alone would not have been enough.

**Cause.** A lock compared its version only if the descriptor read a stored version, and never if it used the shared file.

**Fix.** Every `fcntl` lock compares. Like a lookup, it takes the path's mutex only if the ETags differ, so that an upload does not delay other locks. SQLite now reports an I/O error.

**Test.** `TestRepliesFollowTheCurrentState/lock-of-shared-file` failed without the fix.

**Cost.** A cached stat for each lock, which now fails if that does. The median of a lock and its unlock rose from 100 to 115 µs to 195 to 250 µs, in three alternating runs on a loaded machine.

**Open.** Locks still do not reach other mounts: `TestKnownIssuesOfSharing/lock-on-two-mounts`.
