# A retry after VersionChangedError returned mixed rows

**Found by** the tester of the clients' fixes.

**How it showed.** The second `to_table` of a pyarrow `Dataset` applied the old footer to the new file.

**Cause.** A refusal recorded the new version, so the same read passed the next time.

**Fix.** A read that began at either end of the file is refused until it starts over. One that began elsewhere has read no index that the guard could wait for, and is still refused once.

**Tests.** `test_retry_is_refused_until_it_starts_over` and `test_parquet_footer_is_not_applied_to_another_version` failed without the fix. The tester's case holds.

**Cost.** A program that has read an end of a file, and after an overwrite reads only its middle, fails until it reads that end or the whole file.
