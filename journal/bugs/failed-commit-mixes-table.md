# A failed commit replaces some parts of a published table

**Found by** the tester of the transfer and range fixes. It is new with [the fix](python-transaction-and-threads.md) that stores other threads' closed files.

**How it showed.** A transaction rewrote three parts from a thread pool, and then `_SUCCESS`. One part was not closed. The commit raised `InternalError`, and the store had two new parts
and an old one under the old `_SUCCESS`. 0.2.0 changes nothing, and neither does the same job without a pool. The manual describes this outcome.

**Cause.** `_store_files` in `_transaction.py` takes every other thread for an unrelated one, although the transaction's own marker publishes those files.

**Fix.** A commit that fails for an open file stores nothing if the transaction has a commit marker. Otherwise it stores only those closed files of other threads that have no stored marker in a directory above them,
because a job can also write its marker after the transaction. That costs one listing of each such directory, only in a failed commit.

**Rejected.** Undoing the earlier fix would again discard an unrelated thread's closed files whenever another thread has an open one. Checking only the transaction's markers misses the job that writes its marker afterwards.

**Tests.** All six cases of `test_open_part_of_a_thread_pool_leaves_the_published_table_unchanged` failed without the fix, and the tester's script holds. Two threads that wrote 300 files beside a loop of empty transactions lost none in three runs.
`test_open_file_of_another_thread_discards_no_closed_file_of_other_threads` had asserted the bug, a file stored beside a withheld `_SUCCESS`, and now has no marker.

**What remains.** With a marker, an unrelated thread's closed file is discarded with a warning, since its calls equal those of the transaction's pool (`test_failed_commit_with_a_marker_keeps_the_file_of_an_unrelated_thread`, expected to fail).
For the same reason, a failed commit still stores a pool's closed files in a table that has no marker, and raises `InternalError`.
