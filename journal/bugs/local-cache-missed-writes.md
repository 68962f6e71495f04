# `simplecache::` served an old file after the program's own write

**Found by** the check of compatibility, which only documented it. The tester of the leads repeated it.

**How it showed.** A program overwrote a file by `ringcache://`, and `simplecache::ringcache://` returned the old bytes indefinitely.

**Cause.** Nothing compared a local copy with the object.

**Fix.** Each open stats the object, and serves a copy only if its record in `.ringcache-versions/` has that version. The record also has the copy's inode, size and time, because two processes can replace
the copy and the record in either order. A copy without a record, such as one of 0.2.0, is downloaded again. That replaces the tombstones.

**Rejected.** Naming a copy by its version needs no record, but keeps every old version on the disk and breaks fsspec's `same_names`.

**Tests.** `test_copy_follows_writes_and_deletes`, `test_outdated_copy_in_a_read_only_directory_is_downloaded_once` and `test_copy_that_its_record_does_not_describe_is_replaced` failed without the fix. The tester's script holds.
`test_copy_is_reused` used to prove reuse by reading a deleted object. It now fails at any second download.

**Cost.** Reading a local copy of 1,000 bytes took 0.44 to 0.47 ms instead of 0.06 to 0.07 ms (medians of 300, three alternating runs on one machine). It fails while the cluster is unreachable.
A cache directory that is copied elsewhere is downloaded again.
