# A local cache served old or partial copies (partly open)

**Found by** the testers of the Python fixes and of the clients, and by reading fsspec's classes for the fix.

**How it showed.** Under `simplecache::` or `filecache::`:

| Program | Result | Cause |
|---|---|---|
| A read follows the same file system's `mv`, `copy`, `rm` or `put` | It returned the old bytes. zarr stored deleted chunks again: a sum of 694 instead of 1 | fsspec forwards those calls, and keeps its copies |
| `cat_ranges` of a URL follows any write | The same | `simplecache::` kept a second copy under the URL |
| Another process is downloading the file, or was when it was killed | The read returned 4 of 48 MiB | fsspec downloads into the name that it takes for a complete copy |
| A `cat` of several files fails under `filecache::` with `check_files=True` | The later files had their old bytes under the new version | The index is updated before the downloads |
| `cat` or `cat_ranges` with the cache's `compression` | It returned compressed bytes, and so did later reads | Only `open` decompresses |

**Fix** (`_cached_copies.py`, `_changed_paths.py`). The file system reports the paths that a forwarded call changes. Each that has a copy gets a tombstone, an empty file whose modification time is that of the change.
A copy has the time at which its download started, and is outdated unless that is later. An update of the index expires the old copy in the same way. A download has a private name until it is complete,
and is repeated, at most twice, if the ETag has changed meanwhile. With `compression`, every read goes through `open`.

**Rejected.** Removing the copy at once would lose the only bytes of a program that calls `fsspec.open_local`, removes the object and then reads the local name.
Removing it at the next read would take it from under concurrent readers.

**Failed attempt.** The first tombstone named only the copy that it expired. A download that a `put` had overtaken was then served until its repetition ended:
with three reading threads beside 79 `put` calls, 718 of 4,910 reads under `simplecache::` were stale, and 489 of 1,850 under `filecache::`. With the start times, 1 of 2,790 and 0 of 592 were.

**Tests.** `test_local_cache_reads.py`. Each row has cases that failed before. The testers' scripts hold.

**Cost.** A download takes two more stats and a rename. The cache's directory gets a subdirectory `.ringcache-outdated` once a cached path changes, and a killed download leaves a directory `.ringcache-*`.
`open` of a directory raises `FileNotFoundError`, as it does without a local cache.

**What remains.** Each has a test that is expected to fail.

- A change during the first download of its path finds no copy, so it leaves no tombstone, and other readers get the old bytes until the download has been repeated (`test_overtaken_download_is_never_served`).
  A tombstone for every changed or downloaded path would close that. It was rejected, because the directory would grow without a bound.
- With several `cache_storage` directories, a copy in an earlier one never expires (`test_write_expires_the_copy_of_a_read_only_directory`). fsspec treats those as read-only and searches them first. No fix was attempted.

## Finds of the tester of these fixes

| Program | Result | Cause | Fix | Test |
|---|---|---|---|---|
| One process overwrites a zarr array, and another reads it through the same cache directory | 2 of 524 reads had a fill value | A write, or a failed download, removed the copy between another reader's lookup and its open. zarr takes `FileNotFoundError` for an absent chunk | Both leave a tombstone instead | `test_write_leaves_the_copy_to_a_concurrent_reader`, `test_failed_download_leaves_the_copy_to_a_concurrent_reader` |
| Two Unix users share the directory | `put` raised after it had stored, and the old copy stayed valid. The error was new with the tombstones | Only a file's owner can choose its time | Another user sets the current time. If that fails too, the copy is removed | `test_change_expires_a_copy_beside_the_tombstone_of_another_user` |
| A file is written and read through the cache inside a transaction of the plain file system | The old copy stayed after the commit | It had expired before the object was stored | The transaction's end expires it again | `test_read_follows_a_transaction_of_the_target` |

Every case of these tests failed before. The tester's three scripts hold, the first with no fill value in 662 reads and 6 `VersionChangedError`. With one of two Python environments, the second user could not read fsspec's own index of `filecache::`.

**Cost.** A written path's old copy takes disk space until its next read. Where no tombstone can be written, as on a full disk, the copy is still removed, and a concurrent reader can get `FileNotFoundError`.
