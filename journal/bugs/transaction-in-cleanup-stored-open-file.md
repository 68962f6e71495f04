# A transaction that ended in cleanup stored a file that was still open

**Found by** the tester of the follow-up fixes, as a lead: `end_transaction()` in a handler raised for an open file of `fsspec.open`.

**How it showed.** That refusal was right, but it came after the earlier files had been stored. For a file of the file system's own `open` there was none, so `end_transaction()` in a `finally` block stored its first bytes.
A text file of `fsspec.open` that had been detached failed the commit with `ValueError`.

**Cause.** The transaction called `commit`, which stores in a handler too, on one file after another.

**Fix.** It closes every file first, and discards all if a `close` raises. So an open file is judged as its own `close` is.

**Tests.** The 4 cases of `test_transaction_that_ends_in_cleanup_stores_no_open_file`, and `test_transaction_commits_a_detached_text_file`, failed without the fix.

**Cost.** A program that ends a transaction in a handler must have closed the files that it opened before the exception.
