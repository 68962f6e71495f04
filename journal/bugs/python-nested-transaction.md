# A nested transaction dropped the outer one's files

**Found by** the tester of the clients.

**How it showed.** A function with its own `with fs.transaction` ran inside another transaction. `_SUCCESS` was stored without the file that had been written before the inner start.

**Cause.** fsspec keeps one transaction object per file system. Its `start` empties the list of files, and the inner end made later writes immediate.

**Fix.** Each use of `fs.transaction` gives a new object, and the file system has a list of the open ones. A start raises `RuntimeError` while another is open, and changes nothing.
`with fs.start_transaction():` still works. `end_transaction` without an open transaction raises, instead of reporting a commit.

**Rejected.** Joining the outer transaction would let the inner block end normally with nothing stored, and needs a rule for the files of other threads when only the inner block fails.

**Tests.** `test_nested_start_is_refused_and_keeps_the_outer_files` and `test_other_forms_of_start_and_end` failed without the fix. The tester's script holds.

**Cost.** A program that abandons a `start_transaction` must end it before it starts the next.
