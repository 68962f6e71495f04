# A write error on the spool's disk stored zeros

**Found by** the tester of the mount. The reviewer of the clients added that a `read` could return those zeros.

**How it showed.** On a thin volume that was full, one line was appended to a file of 70 MiB. `fsync` and `close` succeeded, and 576 pages of the earlier content were wrong in the store.

**Cause.** After a failed write-back, the kernel may evict the pages and read whatever the disk has. Only an `fsync` of the spool reports that, and the mount made none.

**Fix.** `spoolFile` keeps a CRC32C for each 32 KiB in memory, and verifies every byte that it returns: to an upload, a streamed part, a `read`, a mapping, or a saved copy.
A write into the middle of a block verifies the bytes that it keeps, so no new checksum covers damage. An append only extends the checksum.

| Option | Verdict |
|---|---|
| `fsync` before the commit, as the review tried | Rejected on paper. It limits a checkpoint to the disk's speed, and a `read` would need one after every write. |
| `sync_file_range` of an empty range, which returns the error without writing | Rejected on paper. It does not reach the file under overlayfs, which is a container's `/tmp`. |
| Checksums | Chosen. The review expected them not to suit random writes, but the FUSE round trip dominates those. |

**Tests.** `TestDamagedSpool` zeroes a page of the spool, and fails without the fix in all three cases. `TestSpoolFileMatchesALocalFile` compares random calls with a plain file. The tester's script, with its loop device, holds.

**Cost.** 256 KiB of memory per GiB written. Three alternating runs on three cores of a busy machine:

| | 0.2.0 | Now |
|---|---|---|
| A new file of 512 MiB | 1.79, 1.68, 1.57 s | 1.94, 1.70, 1.60 s |
| 20,000 random writes and reads of 4 KiB each | 4.56, 4.80, 4.37 s | 5.00, 4.85, 4.60 s |

**Not covered.** The index of idle directories is on the same disk, and has no checksums. It holds no file's bytes.
