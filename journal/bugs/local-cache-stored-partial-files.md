# Under simplecache::, partial files were stored or served, and compressed ones were lost

**Found by** the testers of the follow-up fixes and of the clients, and by reading fsspec's classes for the fix.

**How it showed.**

| Program | Result |
|---|---|
| A block raises inside a transaction that goes on, a text file is in an `ExitStack`, or `DataFrame.to_csv` fails | The partial file replaced the object |
| `open(path, "w", compression="gzip")`, also under `filecache::` | Nothing was stored, and nothing raised |
| A text file is dropped unclosed | Its finalizer uploaded it |
| A block raises or an upload fails, and the path is read | The local cache served the bytes that were not stored |
| A download fails, and the path is read again | The local cache served 0 of 20 MiB as the whole file |
| A transaction's upload fails | Later writes stayed in that transaction, and were never stored |
| A transaction ends while a file is open, or `open_files` ends | The file was uploaded without its buffered bytes. `open_files` then uploaded it again. |
| An append through `open_files`, or any append with fsspec 2025.3 | The appended bytes replaced the object |

**Cause.** fsspec's `LocalTempFile` and `WriteCachedTransaction` ignore exceptions, and write straight to the cached copy. They do that above every file system.

**Failed attempt.** `put_file` looked for the failed block [on the stack](python-close-misjudged.md). Each way to close a file needed its own rule, and a transaction uploads when the block is long over.
No call reaches this package at the moment that the block fails.

**Fix** (`python/src/ringcache/_local_cache.py`). Above this file system, and no other, subclasses take the place of the two classes. The file shares `AtomicWriter` with the package's own,
so one set of rules decides what a `close` does, and a discarded file leaves the local cache. `get_file` removes a file that it has created and not completed.
Replacing the names in fsspec's module was rejected, because pickles and `isinstance` refer to them, so `__new__` selects the class. A download to a temporary name was rejected,
because programs download into a `NamedTemporaryFile` that they hold open.

**Tests.** In `test_local_cache.py`, 16 cases failed without the fix, and the append failed with fsspec 2025.3. The tester's script holds.

**Cost.** The package depends on two more of fsspec's classes. Under a local cache, a program must close its files, `commit` them in a handler, and close them before a transaction ends.
A process that is killed during a download still leaves a partial file in a lasting `cache_storage`, as above any file system.
fsspec 2025.3 opens a file in mode `r+b` without its `LocalTempFile`, and never uploads it. 2026.9 does.

## What the tester of this fix found

| Program | Result | New with the fix |
|---|---|---|
| Two threads write one path | One's `close` stored the other's partial file | For a small file |
| `simplecache::dir::ringcache`, and a block raises | The partial file was stored | Yes |
| A failed append in a transaction | The transaction lost its earlier write of the path | Yes |
| A text file's last flush fails on the local disk, a text file is dropped in a transaction, or `close` is cleanup inside a block | The partial file was stored | No |
| A `filecache::` transaction raises, or mode `xb` finds an object | The object was replaced | No |
| The refresh of a `filecache::` copy fails | The next read returned 0 of 3 MiB | No |

**Cause.** The first fix still wrote into the cached copy, which all writers and readers of a path share, and looked only one file system deep. Its block got fsspec's raw file.

**Fix.** Each write has a private file, which replaces the cached copy once it is stored, or closed in a transaction. That removes the comparison of inodes and the exception for dropped text files. The subclasses apply
above any chain that ends in this file system, and `get_file` removes a local cache's copy after any failure. Writing straight to `FileWriter` was rejected: programs use a local cache for `seek`, appends and a file name.

**Tests.** 8 more cases of `test_local_cache.py` failed before. One replaces a test of the first fix that required a dropped text file to be stored. The tester's four scripts hold.

**Cost.** An append, and a file of a transaction, take a local copy. A killed writer, and a pickled one, leave a directory `.ringcache-*` in a lasting `cache_storage`.

## What the tester of the private files found

| Program | Result | New with that fix |
|---|---|---|
| A `filecache::` transaction appends to, or reads, its own write | It got the old object | Yes |
| An `r+b` file in a transaction | Nothing was stored | Under `filecache::` |
| An append beside a download of its path | 3 bytes replaced an object of 24 MiB | No |
| Mode `xb` in a transaction or in `open_files`, and `pipe_file(mode="create")` | An existing object was replaced | No |
| `open_files` in mode `xb` for a new path | `FileExistsError` | Yes |
| `touch("_SUCCESS")` in a transaction that raises | The marker was stored without its files | Under `filecache::` |
| A download with the cache's `compression` fails | The next read returned 0 of 20 MiB | No |
| `sys.exit(0)` in a block of `open_files` | Status 0, and nothing was stored | No |
| 200 appends in a transaction | 203 MB of copies for a file of 2 MB, and `info` had the first size | Yes |
| A writer is closed after its unpickled copy | The copy's write was undone | Yes |

**Cause.** Only the file and the transaction were replaced. fsspec's methods still chose the bytes that a write started from, its mode, whether it joined the transaction, and how often it was uploaded.

**Fix** (`_local_cache.py`, `_local_writer.py`). One hook, the cache's `__getattribute__`, replaces the two of `__new__`, and sends every writing method through one `_open`. No write reads the cached copy, and only stored bytes enter it.
A transaction has one closed file for each path, which its reads and appends use. `open_files` opens and closes each file as it does without a cache. An exclusive file is stored by the file system's own mode `xb`.
A pickled writer shares its bytes through a hard link. Putting the cache's target into the transaction was rejected: that instance is shared with the thread's other writes.

**Tests.** `test_local_cache.py` runs its cases under both caches, and 31 failed before. The tester's 21 cases hold, as do the five earlier scripts.

**Cost.** Each append outside a transaction downloads the object. `mv` of a file that its transaction has yet to store raises `FileNotFoundError`, as it does without a local cache.

## What the tester of the single writer found

| Program | Result | New with that fix | Fix |
|---|---|---|---|
| A transaction repeats `write_text(path, read_text(path) + row)` | Only the last row was stored | Yes | `read_text`, `read_bytes`, `size`, `sizes` and `get_file` use the transaction's file if the path has one. `ls` lists it once. |
| `write_text`, then `mv`, `put` or `rm`, then a read | `simplecache::` served the written bytes | Yes | A write leaves no cached copy. |
| `put` of two sources to one destination in a transaction | One was stored | Yes | It raises before it writes. |
| `put_file(mode="create")` in a transaction | Another writer's object was replaced | Yes | It opens the file in mode `xb`. So does the file system's own `put_file`, which had the same race during its upload (`test_exclusive_put_outside_a_transaction_replaces_no_object` failed before). |
| A transaction appends to an exclusive file after it has written `_SUCCESS`, and the file's upload fails | The marker was stored alone | Yes | The commit sorts all files by their marker stage. |
| `put` of a tree in a transaction, and the upload of `v2` fails | `v10` was stored | No | It uses the order of the file system's own `put`. |
| The local disk fails in `writelines`, and the program goes on to `close` | The partial file was stored | No | `writelines` calls `write`. |

**Cause.** The fix had moved writes into the transaction and the cached copy, while fsspec still forwarded some reads, and `mv`, `put` and `rm`, to the target. Its `put` was the base class's, which has no checks.

**Tests.** 15 new cases of `test_local_cache.py` failed before. Four of the tester's five scripts hold, and four of the five cases of the other.

**Cost.** The first read after a write downloads the object, and a stored file's `name` no longer exists. An exclusive commit marker does not guard the other files of its transaction, because it follows them.

**Fixed later:** the [order of `open_files`](python-blocks-stored-markers-first.md), [listings in a transaction](local-cache-skipped-checks.md), [old and partial copies](local-cache-served-old-copies.md) and [appends](local-cache-append-undid-writes.md).
