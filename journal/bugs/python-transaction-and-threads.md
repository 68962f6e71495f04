# A transaction stored a partial file of another thread, or lost its write

**Found by** the tester of the clients.

**How it showed.** Two threads shared a file system object, and one used transactions. Of the other's 200 files, 1 to 8 were stored in part, and 13 to 24 were never stored
although their `with` block ended normally.

**Cause.** `open` read the flag `_intrans`, made a request, and then appended the file to whichever transaction existed by then. The flag stayed set during the commit, whose loop stored
files that were appended after its check for open ones. A transaction that discarded another thread's open file closed it, so that thread's `close` had nothing to report.

**Fix.** A file opens as one that stores itself. Under a lock, it then joins the transaction that is open at that moment. The end removes the transaction under the same lock before it
looks at any file. A transaction that stores nothing makes another thread's open file fail, and leaves it open: Python's text wrapper does not pass `close` on to a closed file.

**Rejected.** A transaction that belongs to one thread is simpler, but pyarrow and dask write from thread pools.

**Tests.** These failed without the fix: `test_file_that_is_opened_during_the_commit_stores_by_itself`, `test_file_whose_open_outlasts_the_transaction_stores_by_itself`,
`test_open_file_of_another_thread_fails_with_its_transaction` and `test_rollback_warns_of_the_files_of_other_threads`. The tester's script holds.

**What remains.** A rollback discards the closed file of an unrelated thread, now with a warning (`test_rollback_keeps_the_file_of_an_unrelated_thread`, expected to fail).
These two histories have equal calls: a pool that existed before the transaction runs `fs.touch(path)` for the transaction's owner, or for someone else. The first must be discarded and
the second stored. Neither a thread's start time nor its context tells them apart, because a pool passes on no context, and pyarrow's threads have no Python caller.
An unrelated asyncio task on the owner's thread is in the same position, and gets no warning.

**A regression of this fix.** The tester of the Python fixes found that a commit lost more of other threads' closed files than in 0.2.0. One open file of any thread failed it, and all closed ones were discarded.
Now a commit that fails only for other threads' open files still stores their closed ones, and raises `InternalError`. It withholds commit markers, which could publish the open file, and the files of its own thread, which gets the error.
`test_open_file_of_another_thread_discards_no_closed_file_of_other_threads` failed without that. Letting such a commit succeed was rejected: a pool's file that nobody closes would be missing from a confirmed transaction.
The cost is that a pool's closed files are stored by a commit that used to store nothing.
Two threads wrote 300 files beside a loop of empty transactions, in three alternating runs. 0.2.0 lost 3 to 6 acknowledged files, the first fix 47 to 63, and this one none.
63 to 72 writes raised, because they were open at a commit, against 4 to 10 in 0.2.0.
