# Check of the read guard's new reads, failed commits, ACLs and the mount's exemptions

A tester who had not written these fixes ran them on real processes, and compared the guard and the mount with 0.2.0.

**Finds.** [A second process lets an open read mix two versions](second-process-ends-check-of-open-read.md), which is new.
[A reader on another mount makes SQLite lose a commit](mount-reader-splits-wal-index.md), as on 0.2.0.

**What held.**

- Immutable files: eight kinds of killed or failed last writer after another's `close`. A killed writer without such a `close` stores nothing.
- `/dev/fd/N` after 15 sequences of renames, removals and writes gave the opened version or `ESTALE`, and changed no other file.
- One SQLite writer beside a `mode=ro` reader on another mount, in WAL mode and with a rollback journal, with and without `mmap_size`. A `mode=rw` reader gives a WAL writer I/O errors, as on 0.2.0.
- `cp` without root, for five combinations of owner, group and ACL, and four forms of destination.
- A failed commit changed no table under `_SUCCESS` or `_metadata`. It replaced a pool's closed file beside `zarr.json` or `_delta_log/`, and raised `InternalError`, as for a table without a marker.
- Patterns in a bucket's name.

**Changed tests,** by reading. The marked tests that became assertions are as strict or stricter. `reader-of-wal-index` and `lock-in-outage` now map and change the index, as SQLite does, which is justified.
They cover less: the lock of an unmapped file still fails in an outage, and no marked test shows that any longer.
The marker that left `test_open_file_of_another_thread_discards_no_closed_file_of_other_threads` is covered by the new table test and a marked test.

**Not run.** Load with faults, store outages, the guard's listings at another endpoint, DuckDB's trailing slash, bind mounts and sidecars.
