# `put` omits an unreadable or linked directory, and stores the commit marker

**Found by** the tester of the Python fixes. It is also in 0.2.0.

**How it showed.** A recursive `put` of a table with a partition that the user may not list succeeded, and stored `_SUCCESS` without that partition. So did a `put` with `maxdepth`, or of `table/**`, for a linked partition.

**Cause.** The local walk of fsspec ignores a failed listing. With `maxdepth`, or without `recursive`, fsspec drops directories from the pairs, so [the check of links](put-omits-linked-directory.md) sees none.

**Fix.** One rule replaces that check. `put` first expands its source on a file system that follows links and records failed listings, and raises if its plan lacks a file that was selected there. fsspec's own code
applies `maxdepth` and the pattern, so a link or an unreadable directory outside the selection is no error. Each link is followed once, which ends cycles.

**Rejected.** `on_error="raise"` for fsspec's walk would fail `day-*/part` for an unreadable `lost+found`, because `glob` lists every directory down to its depth.

**Cost.** One more walk of the source, without a stat for each file: 39 ms for 20,000 files, in one run.

**Test.** `test_put_refuses_unreadable_directory` and `test_put_with_maxdepth_or_glob_omits_no_link`, in `python/tests/test_local_walks.py`, failed without the fix.
