# `status`, `evict`, `pin` and `preload` waited for a hung disk without a limit

**Found by** reading the code during [the fix for reads](hung-disk-blocks-read-ahead.md), and shown by the tester of the operator's tools.

**How it showed.** With the data directories of two of four workers frozen, neither left the ring, and none of those commands returned or printed an error within 60 s.

**Cause.** They read or write the disk tier's files or `pins.json`, or wait for a call that does. A system call on a hung disk cannot be interrupted.

**Fix** (`internal/worker/preload/disktimeout.go`). Each call runs on its own goroutine, and fails with `ServiceUnavailable` once a read, a write, the walk of one segment or the saving of the pins has run for 30 s.
A timeout for the whole call was rejected: a walk of a large cache, or a preload from a slow store, can take any time.

**Tests.** Both cases of `TestCommandsFailAtHungDisk` failed without the fix. `TestDiskTimeoutBoundsOneOperation` checks that a long call with shorter operations succeeds.
In the tester's case the four commands now fail after 28 to 31 s. With one frozen disk of four they still succeed after 8 to 11 s, once that worker has left.

**Cost.** A goroutine for each such call. A command fails on a disk that would have responded after more than 30 s, and a failed `pin` or `evict` can still take effect then, as its error says.
The commands stay unavailable until the disk responds or its worker is stopped.
