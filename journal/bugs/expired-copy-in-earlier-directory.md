# An expired copy was served from an earlier cache directory

Found by the last tester of the Python package. One job read and overwrote a file with `cache_storage=A`. A later job with `[A, B]` read the old bytes, under both protocols.

**Cause.** A regression of 9914817, since which a write leaves the copy beside a tombstone. The lookup checked only the last directory's tombstone.

**Fix.** The lookup skips each copy that its own directory's tombstone has expired, and goes on to the next directory. Reporting a miss instead would download the file at every read.

**Test.** `test_read_skips_an_expired_copy_of_an_earlier_directory` failed before in all six cases. The tester's script holds.

**Cost.** With several directories, one or two stats for each copy found. A write through `[A, B]` still does not expire A's copy ([open](local-cache-served-old-copies.md)).
