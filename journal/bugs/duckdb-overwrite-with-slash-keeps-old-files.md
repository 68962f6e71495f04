# `OVERWRITE` in DuckDB keeps the old files if the URL ends in a slash

**Found by** the tester of the transfer and range fixes. It is also in 0.2.0.

**How it showed.** `COPY ... TO 'ringcache://bucket/table/' (PER_THREAD_OUTPUT, OVERWRITE)` succeeded, and the store had the old `table/data_1.csv` beside `table//data_0.csv`.

**Cause.** [The fix](duckdb-overwrite-keeps-old-files.md) looks for `DIRECTORY/DIRECTORY/` in `check_duckdb_path`, but DuckDB then asks for `DIRECTORY//DIRECTORY/`.

**Fix.** The check accepts any number of slashes between the two, so the statement fails as it does without the slash.

**Test.** All four cases of `test_overwrite_fails_for_a_url_with_a_trailing_slash` failed without the fix. The tester's script holds.
