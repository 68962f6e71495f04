# A pattern in a bucket's name raises `InvalidBucketName`

**Found by** the tester of the transfer and range fixes. It is new with [the fix](key-is-taken-for-pattern.md) of literal names.

**How it showed.** `cat("sampl?/file")` and `expand_path("sam*")` raise. 0.2.0 expands both.

**Cause.** `_is_literal_name` in `_literal_paths.py` calls `exists` on the pattern, which raises for an invalid bucket name.

**State.** Open. `test_pattern_can_match_the_bucket` shows it, and is marked as expected to fail.
