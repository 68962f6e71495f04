# An old index is applied to a new version without an error

**Found by** the tester of the clients.

**How it showed.** One thread read a Parquet footer, overwrote the file, and read it with that footer: two columns were swapped. A header from one `open` was also combined with the data of the next version from another, if that read ended at the end of the file.

**Cause.** `RangeHistory.record_write` drops the record of the read. `_check_first_read` takes a read at either end of a file for a restart, wherever the index was. A read of the whole file, as by `get`, drops the record too.

**Fix.** A thread's own write keeps the record, except an append to the version that it has read, whose bytes stay. An open file's first range up to the end starts over only if the program has sought from the end
of that file, or if the index was there too.

**Rejected.** Letting only a repeat of the first range start over would refuse a Parquet reader after an unrelated `head` of the previous version, on every retry.

**Cost.** A thread that reads a range, overwrites the file and reads another range now gets the error, as it does after anyone else's write. One existing test asserted that this succeeds, against the manual.

**Test.** `test_index_is_outdated_by_own_overwrite` and `test_range_up_to_end_does_not_restart_read_of_header` in `python/tests/test_versions.py` failed without the fix.

**What remains.** A `get` or a whole read of the new version still drops the record. That is the case of [two readers in one process](ranges-of-two-versions.md).
