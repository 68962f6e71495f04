# An independent range was refused on every retry

**Found by** the second tester of the clients' fixes.

**How it showed.** After an overwrite, `cat_file` of a range raised 20 times of 20 if the process had called `read_text`, `head`, or the same `cat_file` on a shorter version.

**Cause.** A read of the whole file was recorded as one of an index at its end, and a suffix did not count as starting over.

**Fix.** `read()` of a whole file is not recorded. A range that covers the file counts for both ends. A suffix starts over, because no index supplies a negative offset. Byte 0 alone still does not: the first chunk of a zarr shard is there.

**Tests.** `test_independent_read_of_a_new_version_is_not_refused` failed without the fix. The tester's case holds.

**Cost.** None measured. A range that may follow an old index is still refused until the read starts over, and the error now says how.
