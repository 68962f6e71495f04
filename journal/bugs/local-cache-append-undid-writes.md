# An append under a local cache undid other writes

**Found by** the tester of the clients.

**How it showed.** In mode `a` or `r+` under `simplecache::` or `filecache::`:

| Program | Result | Cause | Fix |
|---|---|---|---|
| A direct write precedes the open | It was lost | The download came from the cluster's cache | The open syncs the path. |
| Another write follows the open | It was lost, even if the file was only read | The upload had no condition | It has `If-Match`, and raises `VersionChangedError`. For a new object it is exclusive. |
| The cache's directory is cleared between two appends of a transaction | Only the last row was stored | The missing private file was taken for an absent object | The open raises. |
| The cache has `compression` | Plain bytes followed the compressed ones | fsspec only decompresses | The open raises `ValueError`. |

**Tests.** 20 cases of `test_local_cache.py` failed before. Two of the tester's scripts hold. The third expects the compressed append to succeed, and gets the refusal.

**Cost.** Such an open takes a sync and a stat. Of two concurrent appends, one raises. On a store that ignores the conditions of Complete, a multipart append gets 501 even with `--allow-unconditional-writes`.
A writer that has been pickled stays unconditional, because its copies store the same bytes in any order. The upload still drops the object's attributes.

## Finds of the tester of this fix

| Program | Result | Fix |
|---|---|---|
| Two appends overlap in a transaction | The later `close` replaced the other's bytes | It raises `VersionChangedError` unless it started from the file that it replaces, and the transaction stores nothing. |
| They overlap under `filecache::simplecache::` | The same | The inner cache passes the condition on. |
| A transaction appends, removes the path and writes it in mode `w` | The commit raised, and no object was left. This was new with the condition | Only modes `a` and `r+` inherit the ETag of an earlier append. |

`test_append_keeps_an_overlapping_append` and `test_transaction_writes_a_removed_file_after_its_append` failed before. Both of the tester's scripts hold.

## Other stores

Appends of 10 bytes and of 20 MiB succeed on versitygw, and on MinIO 2025-01-20 with `--allow-unconditional-writes`. Without the flag, MinIO refuses them as it refuses every overwrite.
Ceph was not run. It ignores the conditions of Complete, so by the code (`Machine.Start`) every append whose result needs a multipart upload gets 501, also for a new object.

## What remains

No fix was attempted for either.

- A pickled file is stored unconditionally (`test_pickled_append_keeps_a_later_write`). Each copy's upload changes the ETag that the others would compare, so they would have to share the condition across processes.
- The upload drops the object's attributes (`test_append_keeps_the_attributes`). The sidecar has no request that returns them.
