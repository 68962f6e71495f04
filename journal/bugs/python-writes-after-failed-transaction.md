# After a failed transaction, Python's writes were not stored

**Found by** the tester of the connectors.

**How it showed.** With fsspec 2026.2.0, one transaction's commit failed. Later `pipe`, `open` and `to_csv` calls returned normally and stored nothing.

**Cause.** That fsspec leaves the cached file system in its transaction if a commit raises. 2026.9.0 does not.

**Fix.** The file system's `transaction_type` ends the transaction in any case. A higher minimum version was rejected, because other packages pin fsspec.

**Test.** `test_write_after_a_failed_transaction_is_stored` puts the old behavior in, and failed without the fix. The tester's script holds with the real 2026.2.0.

**Cost.** None.
