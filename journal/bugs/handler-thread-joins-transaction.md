# A dataset that a signal handler writes is discarded with the interrupted transaction

**Found by** the tester of the Python fixes. **Open.** It is also in 0.2.0.

**How it showed.** A handler called `pyarrow.dataset.write_dataset`, which returned normally, and exited. The transaction discarded the file, with a warning.

**Cause.** pyarrow opens the file in its thread pool, and `find_signal_handler` recognizes a handler only for a call on the main thread.

**Test.** `test_dataset_of_signal_handler_is_no_part_of_the_transaction`, in `python/tests/test_known_issues_of_jobs.py`, expected to fail.
