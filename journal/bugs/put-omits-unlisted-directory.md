# `put` omits an unreadable or linked directory, and stores the commit marker

**Found by** the tester of the Python fixes. **Open.** It is also in 0.2.0.

**How it showed.** A recursive `put` of a table with a partition that the user may not list succeeded, and stored `_SUCCESS` without that partition. So did a `put` with `maxdepth`, or of `table/**`, for a linked partition.

**Cause.** The local walk of fsspec ignores a failed listing. With `maxdepth`, or without `recursive`, fsspec drops directories from the pairs, so [the check of links](put-omits-linked-directory.md) sees none.

**Test.** `test_put_stores_no_marker_without_unreadable_directory` and `test_put_with_maxdepth_or_glob_omits_no_link`, in `python/tests/test_known_issues_of_jobs.py`, expected to fail.
