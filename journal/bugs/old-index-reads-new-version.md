# An old index is applied to a new version without an error

**Found by** the tester of the clients. **Open.**

**How it showed.** One thread read a Parquet footer, overwrote the file, and read it with that footer: two columns were swapped. A header from one `open` was also combined with the data of the next version from another, if that read ended at the end of the file.

**Cause.** `RangeHistory.record_write` drops the record of the read. `_check_first_read` takes a read at either end of a file for a restart, wherever the index was. A read of the whole file, as by `get`, drops the record too.

**Test.** `test_index_is_outdated_by_own_overwrite` and `test_range_up_to_end_does_not_restart_read_of_header` in `python/tests/test_known_issues_of_transfers.py` are expected to fail.
