# Under a local cache, exists, get, upload and listings skipped the file system's rules

**Found by** the testers of the Python fixes and of the clients.

**How it showed.** Under `simplecache::` or `filecache::`:

| Program | Result | Fix |
|---|---|---|
| `exists`, `isfile` or `isdir` while requests fail | `False`, so `touch(truncate=False)` emptied an object | Only `FileNotFoundError` means absent. |
| `get` of a directory after a direct write, then `rm` | The new file was deleted uncopied | `get` is the file system's own. Above `dir::`, or for paths that the transaction has written, it uses that one's sync, checks and order. |
| A `get` fails, or has two sources of one destination | It left a marker without its file, or kept one source | The same |
| `upload` or `download` in a transaction | They bypassed it | They call the cache's `put` and `get`. |
| `glob`, `find`, `walk`, `du`, `listdir`, or `get` of a tree in a transaction | The result lacked the transaction's files | The stored objects are merged with its closed files (`_local_listing.py`). |

**Cause.** A local cache runs fsspec's base class for some methods, and forwards the others to its target, which knows nothing of the cache's transaction.

**Rejected.** Raising in a listing would refuse a program that lists its input beside its output. Building `walk` on the cache's `ls` would return files that are still open, which cannot be read.

**Tests.** 50 cases of `test_local_cache_reads.py` and `test_glob_of_a_transaction_has_its_new_files` failed before, as did `test_upload_is_part_of_the_transaction`. The tester's three scripts hold.

**Cost.** `get` of a directory syncs it under a local cache too. Above `dir::`, or for paths that the transaction has written, it does not list again for a marker that is rewritten meanwhile.

**What remains.** Such a `get` can therefore write the new marker without its new files (`test_get_omits_a_rewritten_marker`, expected to fail). No fix was attempted: the file system's repeated listing works on its own paths, and lacks the transaction's files.
