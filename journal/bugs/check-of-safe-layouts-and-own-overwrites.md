# Check of the safe layouts, failed renames and the mount's own overwrites

By a model that did not write them, on real workers and mounts, beside release 0.2.0.

## Found

- New: [another client's new checkpoint counts as the mount's own overwrite](replaced-checkpoint-counts-as-own-overwrite.md).
- [A failed rename keeps its own multipart copy](failed-rename-keeps-multipart-copy.md).
- Also in 0.2.0: [a late close makes an old checkpoint the newest](late-close-makes-old-checkpoint-newest.md).
- A cost: a write is refused only after its parts are uploaded. Two refused `fsync` calls and a `close` of four bytes took 15 s and about 50 uploads.

## What held

- The earlier scripts for refused rewrites, slow deletes, directory markers, failed renames and appends.
- 86 random histories of nine calls on one key, over S3 and on a mount, with failed, lost and late requests, on the emulator and versitygw: no acknowledged write was lost.
- 27 kinds of PUT and copy had the same result, metadata and tags with and without a late DELETE. Of eight conditional writes, one won. On versitygw, the object loses the client's checksum algorithm.
- A write that was abandoned at any step of its upload replaced no later one.
- 18 kinds of overwrite in an old checkpoint left the order of a local disk.
- A failed rename of a directory with a file of 40 MiB removed its copies on the emulator, versitygw and MinIO, apart from the documented unknown outcomes.

Not run: Ceph, objects above 5 GiB, the overflow filters, and killed workers.

## Verdicts on the changed tests

| Test | Verdict |
|---|---|
| The mount's differential test | Stricter than the skip, and the refusal is justified. Seeds 1 to 40 passed in both PID namespaces; 19 of those 480 runs had a refusal. **As checked, it is looser than it must be:** `checkStore` accepts a refusal after any step, not only after an exit. A build whose `close` and `fsync` return 0 after a refusal passed seeds 9, 22, 27, 28 and 34 in the mount's PID namespace. With that exception limited to exits, it failed each, and the real build passed. |
| `TestWriteIsNotAcknowledgedWhileEveryLayoutIsAtRisk` | Stricter: it also requires that nothing is stored. |
| `equal-write-of-destination` | Justified: after a 500 the rename removes nothing, so only a 403 reaches the comparison. |
| `directory-times`, and the marked tests that became assertions | As strict or stricter. |
