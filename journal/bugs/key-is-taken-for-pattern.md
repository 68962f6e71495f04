# A key with brackets is taken for a pattern

**Found by** the tester of the clients. **Open.**

**How it showed.** `del mapper["a[1].csv"]` and pyarrow's `delete_file` deleted `a1.csv`, without a copy in the trash, and kept the named key. s3fs does the same.

**Cause.** Both call `rm`, whose `expand_path` expands a name even if an object has exactly that key.

**Test.** `test_mapper_deletes_key_with_brackets` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.
