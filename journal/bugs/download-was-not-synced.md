# `cp` reported a download that was not on the disk

**Found by** the reviewer of the clients, by reading. No power loss was run.

**Cause.** `download` renamed its temporary file without an `fsync`. After `rm` of the source, a power loss could leave an empty file, or a commit marker without its files.

**Fix.** It syncs the file before the rename, and its directory afterwards, and fails if either does. The parents of a new directory are not synced: that relies on the file system
to persist a directory's creation with its `fsync`.

**Test.** `TestDownloadIsDurableBeforeItSucceeds` downloads to a FUSE file system that records and fails those calls. It fails without the fix.

**Cost.** Four alternating runs on a busy machine, of which the first are the coldest:

| | 0.2.0 | Now |
|---|---|---|
| 1,000 files of 64 KiB | 0.83, 0.49, 0.44, 0.42 s | 0.98, 0.88, 0.72, 0.63 s |
| One file of 256 MiB | 0.93, 0.55, 0.66, 0.72 s | 0.86, 0.72, 0.81, 0.91 s |
