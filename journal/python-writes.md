# Python's writes: refuse under local caches, retain after a bare close

## Problem

Nine rows of the known issues at e32fee3 concerned Python's writes. Seven (L11 to L13, W6, W7, W9, W10) came from one decision: to make
`simplecache::` and `filecache::` write correctly by replacing their methods. That took 732 lines in five files, with tombstones, a private
transaction and listings of its pending files, and each review found another case: nested caches, pickles, read-only cache directories.
L10 is cleanup that no stack inspection recognizes, and W5 a marker that is both a lock and a marker.

## Local caches

| Option | Result |
|---|---|
| Go on patching | The list had grown with every fix. |
| Remove the patch | A prototype behaved as s3fs does: a failed block is stored, appends are unconditional, and `put` leaves the old copy. Those are losses and wrong answers, though fsspec's. |
| Refuse every mutation (chosen) | Nothing can be lost. Programs that wrote through a local cache must drop the prefix. |

People write through `simplecache::` to seek or append, so the file system got modes `a`, `r+` and `w+` (`_spooled_writer.py`).

| Lines | e32fee3 | Now |
|---|---|---|
| The patch: `_local_cache`, `_cached_copies`, `_local_writer`, `_local_listing`, `_changed_paths` | 732 | 165 |
| Its tests | 1,005 | 302 |
| The new modes: `_spooled_writer`, `_modes` | 0 | 184 |
| The whole package | 3,128 | 2,805 |

- **A list of mutating methods, not of harmless ones.** A cache forwards unknown attributes to its target, private helpers too, so a list of
  harmless names would be twice as long. `test_every_method_is_classified` fails when the file system gains a public method, and fsspec has an upper bound.
- **One download path.** `cat`, `cat_ranges` and `open_many` now go through `_open`. That removed `is_filling_local_cache`, which searched the stack
  to tell a cache's `get` from a program's. The index of `filecache::` is written after the rename, so it needs no tombstone, and the version is
  compared before the rename instead of after it, so an overtaken download is not served even briefly.
- **Old tombstones still count.** The design dropped them with the writes. But a cache directory outlives an upgrade, and its expired copies
  would have been served again. Reading them takes eight lines.
- **`blockcache::`** never could read, with an `AttributeError`, but it wrote. It now refuses both with a remedy.
- A listed `get` above `dir::` could be made right by resolving the path and keeping its final slash. It is refused instead: that would be one more
  imitation of another class's path rules, and the remedy is one call.
- **Wrong guess:** that `cache.protocol` names the cache. In fsspec 2025.3 it is forwarded, and the error said "remove 'dir::'". Running the suite
  with the oldest supported version found it.

## The new modes

- The spool is an unnamed file accessed with `pread` and `pwrite`. With a buffered file, a fork's exit would flush its copy of the buffer into the parent's spool.
- It has no `fileno`, so every change passes `write` or `truncate`. An unchanged file is therefore not stored.
- The attributes are read at the store, not at the open: a copy onto itself changes them and keeps the ETag.
- A transaction refuses an update of a path that it has written. The update would fail at the commit, after earlier files had been stored.
- Appending to a zip stream hides the first member, and `r+` would overwrite compressed bytes. Both are refused. gzip, bz2 and xz concatenate.
- Found on the way: `pipe_file` and `put_file` overwrote the object for `mode="append"`, and for any misspelled mode. They now append or raise.

`test_random_calls_equal_those_on_a_local_file` compares 200 random calls in each mode with a local file.

## A bare close

Only `commit` and the normal end of the file's own block, or of its `fsspec.open` block, say that a file is complete. Any other `close` requests a copy.
Two refinements of the design:

- The exemption needs the file to belong to the ending block. Otherwise a destructor that runs during an unrelated block's exit would get it.
- The request outlives the `close` in a transaction, whose commit says nothing about one file. Only the file's own `commit` withdraws it.

The discards that rest on the interpreter's state stay, because the trash has nothing to keep for a new path.

| One overwrite, ms: median [range] of 9 alternating runs, default emulator, three cores | 4 KiB | 32 MiB |
|---|---|---|
| `with` block | 44 [40-67] | 361 [308-489] |
| Bare `close` | 73 [57-134] | 464 [432-524] |
| Appending one byte | 113 [78-123] | 442 [405-669] |

## Transactions

A transaction used to close its open files, for which it searched the stack for the `OpenFile` that held their wrappers. It now raises and stores
nothing, as it did under local caches. An exclusive marker is refused if a later file would have to be stored before it. A log's commits in mode `x`
after their data, followed by a higher marker, keep working.

## Outcomes

| Row | Outcome | Test |
|---|---|---|
| L4 | Retained | `test_rm_loses_no_restored_write_after_an_outdated_read[open_version]` |
| L9 | Retained | `test_rm_after_an_outdated_read_of_another_process_keeps_the_unread_version` |
| L10 | Retained | `test_destructor_of_an_arrow_stream_loses_no_version`, `test_cleanup_of_a_coroutine_in_another_thread_loses_no_version`, `test_cleanup_that_another_thread_runs_through_a_function_keeps_the_previous_version` |
| L11, L13 | Refused | `test_opening_for_writing_is_refused`. Without the cache: `test_open_file_cannot_be_pickled`, `test_append_keeps_the_metadata` |
| L12, W10 | Refused | `test_transaction_of_each_nested_cache_is_refused` |
| W2 | Same as the store | `test_interleaved_readers_get_the_same_ranges_as_from_the_store`, with pyarrow's S3 client as the reference. s3fs cannot be installed beside current boto3. |
| W5 | Refused | `test_exclusive_marker_before_its_files_is_refused` |
| W6 | Refused | `test_overtaken_download_is_never_served` |
| W7 | Refused | `test_listed_get_above_a_directory_file_system_is_refused`, and the refusal of transactions |
| W8 | Fixed | `test_failed_removal_leaves_no_gap_in_a_log` |
| W9 | Refused | `test_change_of_a_copy_in_a_read_only_directory_is_refused` |

With the package and binary of e32fee3, the tests of the refusals, the new modes and the log's gaps fail. Without the request for a copy, 20 cases
of a bare close fail; without the exemption of `fsspec.open`, 12 of a finished write; without the tombstones, 8.

## The earlier reproductions

Of the 13 scripts that use the package, the 12 that held on e32fee3 hold. None meets a new refusal or relies on the trash.
`clients/05_mv_overwrites_its_own_source.py` stops at the same intended refusal as before.
`clients/09_call_after_sidecar_kill.py` broke for a while, for a reason in [sidecar-protocol.md](sidecar-protocol.md).

## A fault test that no longer injected its fault

`test_move_that_has_copied_does_not_report_not_applied` let one DELETE pass, the move's probe of an absent key. That probe no longer reaches
the store, so the real DELETE passed instead and the move succeeded: one DELETE and no trigger were counted. The test now fails every DELETE,
and also checks that both objects exist.
