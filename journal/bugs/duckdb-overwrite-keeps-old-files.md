# `OVERWRITE` in DuckDB keeps the old files

**Found by** the tester of the Python fixes. **Open.** It is also in 0.2.0.

**How it showed.** With `register_filesystem`, `COPY` of one row with `PER_THREAD_OUTPUT, OVERWRITE` succeeded, and a query of the directory returned 277,121 rows. Over a partitioned table, the statement fails with `FileNotFoundError`.

**Cause.** That error names `bucket/table/bucket/table/b=0`: DuckDB 1.5.1 joins the directory with the full paths that `ls` returns. So the files that it would remove do not exist. `memory://` keeps the old files too.

**Test.** `test_duckdb_overwrite_removes_old_files_or_fails`, in `python/tests/test_known_issues_of_jobs.py`, expected to fail.
