# pandas raises `TypeError` for a wrong key

**Found by** the tester of the clients.

**How it showed.** With a wrong key, `pandas.read_csv` raised `TypeError` about the argument `anon`, instead of `PermissionError`.

**Cause.** After a `PermissionError`, pandas tries again with the option `anon=True`, which `RingcacheFileSystem` passes to `Client`.

**Fix.** `anon=True` raises `PermissionError`, because the cluster has no anonymous access.

**Test.** `test_pandas_reports_wrong_key` failed without the fix. The tester's script holds.
