# A failed write from Python reported success

**Found by** the tester of the clients.

**How it showed.** With the store refusing PUTs, `with fs.open(..., compression=...)` ended normally, and so did a second `commit` after a failed one.

**Cause.** Compressors do not close their file, so only its finalizer stored it. `commit` did nothing once the session was gone, whatever the reason.

**Fix.** The file system's `open` returns a wrapper that closes the compressor and then the writer. A writer keeps its failure, and later calls raise `ValueError`.
They do not raise the original error, on which a loop that retries `UnavailableError` would never end.

**Tests.** `test_with_block_reports_the_outcome` and `test_failed_commit_stays_a_failure` fail on the previous release. The tester's case holds.

**Cost.** A compressed file for writing is no longer a `GzipFile`. A transaction fails if one of its files was discarded.
