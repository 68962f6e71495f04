# A failed commit replaces some parts of a published table

**Found by** the tester of the transfer and range fixes. It is new with [the fix](python-transaction-and-threads.md) that stores other threads' closed files.

**How it showed.** A transaction rewrote three parts from a thread pool, and then `_SUCCESS`. One part was not closed. The commit raised `InternalError`, and the store had two new parts
and an old one under the old `_SUCCESS`. 0.2.0 changes nothing, and neither does the same job without a pool. The manual describes this outcome.

**Cause.** `_store_files` in `_transaction.py` takes every other thread for an unrelated one, although the transaction's own marker publishes those files.

**State.** Open. `test_open_part_of_a_thread_pool_leaves_the_published_table_unchanged` shows it, and is marked as expected to fail.
