# A read-only SQLite connection on the mount goes back to older rows (open)

**Found by** the tester of the mount. A `mode=ro` connection to a database in WAL mode opens before the writer, which commits 1 and 2 and runs a checkpoint.
The reader gets 0, 1, 2, 0, without an error. With `mode=rw`, or if the writer opens first, it gets 0, 1, 2, 2. `64f86ac` does the same.
With a rollback journal, the `mode=ro` connection stays at 0.

**Cause.** `Open` (`internal/cli/fuse/open.go`) binds the read-only descriptor of the database to one version. SQLite opens the log and its index for writing, so those
are shared. After the checkpoint has emptied the log, the reader takes the page from the old version.

| Attempt | Why it was dropped |
|---|---|
| `ESTALE` for a read through a descriptor that holds an `fcntl` lock, once a writer on this mount has changed the file. Built. | The reader still got 0, 1, 2, 0. The page cache answers, and the mount sees no read. |
| The same, with every read-only open bypassing the page cache. Built. | The reader got `disk I/O error` instead of a wrong row. But the lock follows the open, so the bypass must cover all files, and `read` of a dataset would lose the page cache. |
| Letting read-only descriptors follow this mount's changes in place. Not built. | It breaks the promise that a descriptor reads the version that it opened |

**Left to try.** The first attempt, with the version's pages invalidated at the writer's first change. The notification waits for pending reads, so it must not
[keep a killed mount from exiting](mount-write-beside-mapping.md).

**Test.** `TestKnownIssuesOfMount/reader-across-wal-checkpoint` repeats the reads and writes without SQLite, and is marked as expected to fail. It also requires the right value for a reader that opens for writing.

**Later.** [mount-locks.md](../mount-locks.md) has what replaced this state.
