# The mount kept nothing of the content that it dropped, and a shutdown did not name it

**Found by** the tester of the mount (the shutdown), and the reviewer of the clients (the rule).

**How it showed.** SIGTERM with an open writer gave the exit status 1 and one line without a path. A killed overwriter's bytes were gone, and a mapping's refused changes
were only in `--spool-dir`, which a pod loses.

**Cause.** The exit after `--timeout` skipped the check of the open files, and only the upload after `munmap` saved anything.

**Fix.** Content whose loss no call can report goes to the trash. The trash takes only copies of stored versions, so the mount uploads a hidden sibling and deletes it with a retention.
A file in `--spool-dir` is the fallback, also under an immutable rule, where the sibling could never be deleted. Every exit logs each unstored file.

- **The sibling is in the file's directory.** One directory at the mount's root would disturb nobody, but a key's grant may not reach it, and a purge of the file's directory would miss the copy.
- **A killed writer's FLUSH does the work,** not the RELEASE, which can follow the exit. The sibling would then race with a supervisor's `rm -r` or `mv`.
- **Content whose `close` has failed is not kept,** unless a writer was killed. The review's rule includes it. But its caller was told, and a job that repeats a large checkpoint through an outage would fill `--spool-dir` with fallbacks.

**Mistake.** At first the attempt had no timeout of its own, and a store that held every request kept a killed process from exiting for 122 s. It now ends after `--timeout` plus 1 s per 10 MiB.

**Tests.** `TestKilledWriters/shutdown` and `unavailable-trash` fail without the fix, and `new-file` restores each copy. The tester's script holds.

**Cost.** An upload, a copy and a delete for each dropped file. The exit of a killed writer of 128 MiB took 1.00, 0.93 and 1.05 s, against 0.09 s: the parts that it had streamed belong to another key.
A shutdown with open writers can take a second `--timeout`. Listings show the sibling between its upload and its delete, and a mount that is killed then leaves it.
