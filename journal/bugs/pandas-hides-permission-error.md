# pandas raises `TypeError` for a wrong key

**Found by** the tester of the clients. **Open.**

**How it showed.** With a wrong key, `pandas.read_csv` raised `TypeError` about the argument `anon`, instead of `PermissionError`.

**Cause.** After a `PermissionError`, pandas tries again with the option `anon=True`, which `RingcacheFileSystem` passes to `Client`.

**Test.** `test_pandas_reports_wrong_key` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.
