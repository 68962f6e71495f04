# `to_parquet` of a `zip://` URL succeeds and stores nothing

**Found by** the tester of the Python fixes. It is also in 0.2.0.

**How it showed.** `to_parquet("zip://table::ringcache://bucket/a.zip")` returned normally, and the archive was absent. `to_csv` stores it.

**Cause.** pandas hands pyarrow the zip file system, and never closes it. [The fix](zip-url-was-never-stored.md) adapts only an archive that `open_files` has created.

**Fix.** An archive that pandas creates for `to_parquet` ends with the member that its URL names. With `partition_cols` no member is known to be the last, so the call fails and the object stays unchanged.

**Rejected.** Adapting every archive of `url_to_fs` would break programs that add several members and then close it.

**Test.** `test_pandas_writes_a_parquet_member` and `test_partitioned_table_is_refused`, in `python/tests/test_zip_urls.py`, failed without the fix.
