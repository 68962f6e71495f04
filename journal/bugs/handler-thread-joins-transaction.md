# A dataset that a signal handler writes is discarded with the interrupted transaction

**Found by** the tester of the Python fixes. It is also in 0.2.0.

**How it showed.** A handler called `pyarrow.dataset.write_dataset`, which returned normally, and exited. The transaction discarded the file, with a warning.

**Cause.** pyarrow opens the file in its thread pool, and `find_signal_handler` recognizes a handler only for a call on the main thread.

**Fix.** A native thread of pyarrow writes for a thread that is waiting in `write_dataset`, and the stacks show which. If that is a signal handler, the file is the handler's. If a handler and another thread are both
waiting there, the open raises.

**Test.** `test_dataset_of_signal_handler_is_no_part_of_the_transaction`, in `python/tests/test_transactions.py`, failed without the fix.

**What remains.** A Python thread pool that a handler uses still joins the transaction (`test_thread_pool_of_signal_handler_is_no_part_of_the_transaction`, expected to fail). While a handler runs, a pool's `fs.touch(path)`
can have been submitted by the handler, or by the transaction before the signal. The calls are equal. The first must be stored, and the second discarded by a rollback.
