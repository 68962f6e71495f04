# Check of the fixes of the Python package

The tester of the Python fixes ran the same programs against two clusters of `ringcache up`, one of 0.2.0 and one with the fixes, each with its own package.

**Held.**

- DuckDB 1.5.1 stores Parquet, CSV and JSON, reports a denied upload, and refuses gzip, zstd and `EXPORT DATABASE`, also under `dir::`. A refused `COPY` keeps the old file.
- `torch.save`, distributed checkpoints in one process (four threads, and `async_save`), sharded zarr, polars, safetensors, and pyarrow datasets in a transaction.
- Three processes that shared a `simplecache::` or `filecache::` directory beside a writer had no old or mixed result in 900 reads. 0.2.0 had 848.
- Collisions in `mv`, `..` in `get`, the mapper's deletions, byte order marks, `zip://` URLs through `fsspec.open`, and a spool that exceeds the file size limit.
- After its new sync, `rm` still refuses a file whose last read missed a direct write.

**Found.** New with a fix: [a failed write leaves a directory](python-unstored-directory-persists.md). Also in 0.2.0: [`put` omits directories](put-omits-unlisted-directory.md),
[DuckDB's `OVERWRITE`](duckdb-overwrite-keeps-old-files.md), [Parquet in a zip URL](parquet-in-zip-url-is-discarded.md) and [a handler's dataset](handler-thread-joins-transaction.md).

[The loss of an unrelated thread's file](python-transaction-and-threads.md) needs no rollback: any other thread's open file fails the commit. Beside a loop of empty transactions, two threads
lost 23 to 42 of about 250 acknowledged files in three runs, and 1 to 24 of about 300 with 0.2.0. No file was partial.

**Changed tests.** Those of partial outcomes, local caches and the mapper are as strict as before, or follow from their fix. Two tests of fsspec's suite now run with `mkdir` replaced by a no-op, which is weaker:
they no longer test the product's `mkdir`, and unchanged they detect that it departs from fsspec's expectation for such a store.

**Not run.** A real write-back error under the spool, worker failures, `cp` and `get` beside a rewrite of a marker, Lightning, and other versions of fsspec or DuckDB.
