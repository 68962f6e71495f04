# `to_parquet` of a `zip://` URL succeeds and stores nothing

**Found by** the tester of the Python fixes. **Open.** It is also in 0.2.0.

**How it showed.** `to_parquet("zip://table::ringcache://bucket/a.zip")` returned normally, and the archive was absent. `to_csv` stores it.

**Cause.** pandas hands pyarrow the zip file system, and never closes it. [The fix](zip-url-was-never-stored.md) adapts only an archive that `open_files` has created.

**Test.** `test_parquet_in_zip_url_is_stored_or_refused`, in `python/tests/test_known_issues_of_jobs.py`, expected to fail.
