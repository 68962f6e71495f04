# `OVERWRITE` in DuckDB keeps the old files

**Found by** the tester of the Python fixes. It is also in 0.2.0.

**How it showed.** With `register_filesystem`, `COPY` of one row with `PER_THREAD_OUTPUT, OVERWRITE` succeeded, and a query of the directory returned 277,121 rows. Over a partitioned table, the statement fails with `FileNotFoundError`.

**Cause.** That error names `bucket/table/bucket/table/b=0`: DuckDB 1.5.1 joins the directory with the full paths that `ls` returns. So the files that it would remove do not exist. `memory://` keeps the old files too.

**Fix.** The statement fails before it removes or writes anything. The file system raises when DuckDB asks for a path that repeats the directory that its thread has just listed.

**Rejected.** Returning base names to DuckDB would make it work. But a Python function that DuckDB calls has the same native stack, and would get wrong names from `ls`.

**Wrong guess.** The listed directory was first kept in a `threading.local`, and the test failed. A dictionary by thread ID works: a native thread gets a new Python state for each call.

**Also.** Under `dir::`, the first fix still kept the old files, because DuckDB joins relative names there. The wrapper now records its listing too.

**Test.** `test_overwrite_of_a_directory_fails_unless_it_is_empty`, in `python/tests/test_duckdb.py`, failed without the fix.
