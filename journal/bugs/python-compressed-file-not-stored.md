# A compressed file from fsspec.open(...).open() was never stored

**Found by** the tester of the connectors.

**How it showed.** `with fsspec.open(url, "wt", compression="gzip").open() as file` ended normally and stored nothing, with only a warning. The previous release stored it, by a finalizer.

**Cause.** A compressor does not close its file, and the dropped `OpenFile` never did. Since finalizers discard, nothing stored it.

**Fix.** The file system wraps each entry of fsspec's registry of codecs. For its own files, the wrapper returns a compressor whose `close` stores the object, and marks a reader as wrapped.
Rejected: changing the `OpenFile` from inside its `__enter__`, which breaks its reuse.

**Test.** `test_file_of_a_dropped_open_file_is_stored_by_its_block` failed for every codec without the fix. The tester's script holds.

**Cost.** The registry is global, so other file systems' compressors pass through one more call.

**What the tester of this fix found.** An empty zstd file was stored as 0 bytes, which cannot be read: the wrapper did not pass on the `flush` that had made zstd write a frame. It now starts with an empty write.
Also, as in the previous release, a transaction committed a file of `fsspec.open` that was still open without the bytes in its wrappers. It now closes them first.
`test_empty_compressed_file_is_readable` and `test_transaction_commits_all_of_a_file_that_is_still_open` failed before.
