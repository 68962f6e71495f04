# A write error on the disk of `TMPDIR` made Python store zeros

**Found by** the reviewer of the clients' bugs, by reading, after the tester of the mount had found the same in the mount.

**How it showed.** `TMPDIR` was on a thin-provisioned loop device with 2 MiB that could not be allocated. A program appended to a file of 70 MiB, and the kernel wrote the pages back and evicted them.
`close` succeeded, and 576 pages of the earlier content were wrong in the store.

**Cause.** Modes that append or seek keep the file in a spool. Linux reports a failed write-back only to a sync, and the pages can then read as zeros. Nothing synced the spool.

**Fix.** A spool with unsynced writes is synced before it is stored or read. A failure ends the write, because the kernel reports it only once. On the same device, `close` now raises `ENOSPC` and the object is unchanged.
A local copy of `simplecache::` or `filecache::` had the same gap, and is synced before it gets its name.

**Rejected.** `sync_file_range` could report the error without starting I/O, but I could not rule out that overlayfs, which containers use for `/tmp`, ignores it.

**Tests.** These failed without the fix. They simulate the kernel's behavior: `test_failed_write_back_of_the_spool_stores_nothing`, `test_failed_write_back_of_the_spool_fails_a_read_and_the_write` and `test_copy_whose_write_back_fails_is_not_kept`.

**Cost.** Medians of three alternating runs, on ext4 and three cores of a shared machine, against the emulator:

| Mode `w+b` | Before | After |
|---|---|---|
| Write and store 4 KiB | 30, 25, 24 ms | 25, 25, 30 ms |
| Write and store 64 MiB | 431, 446, 340 ms | 547, 453, 424 ms |
| 100 alternations of a write and a read | 1.1, 1.2, 1.4 ms | 41, 36, 28 ms |
