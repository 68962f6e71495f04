# A pattern in a bucket's name raises `InvalidBucketName`

**Found by** the tester of the transfer and range fixes. It is new with [the fix](key-is-taken-for-pattern.md) of literal names.

**How it showed.** `cat("sampl?/file")` and `expand_path("sam*")` raise. 0.2.0 expands both.

**Cause.** `_is_literal_name` in `_literal_paths.py` calls `exists` on the pattern, which raises for an invalid bucket name.

**Fix.** No file has a name whose bucket is invalid, so that error means that the name is a pattern. Any other error is still raised.

**Test.** `test_pattern_can_match_the_bucket` failed without the fix. The tester's script holds.
