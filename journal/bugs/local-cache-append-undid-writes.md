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
