# DuckDB's compressed `COPY` and `EXPORT DATABASE` succeeded and stored nothing

**Found by** the tester of the clients.

**How it showed.** With `register_filesystem`, `COPY t TO 'ringcache://b/t.csv.gz'` succeeded with a `RuntimeWarning`, and the file was absent. An overwritten partition kept its old
rows, and an export lacked `schema.sql` and `load.sql`.

**Cause.** A tracing file system showed what DuckDB 1.5.1 calls. It calls `close` for Parquet, and for uncompressed CSV and JSON. For a gzip or zstd file, and for the two scripts,
it calls `open` and `write`, and then drops the object. The package discards a file that only a finalizer closes.

**Options.**

| Option | Result |
|---|---|
| Store in the finalizer, as s3fs does | A finalizer cannot fail the statement, so a failed upload would be lost in the same way. A statement that fails drops its file too, which would be stored in part. |
| Store at the write that ends the gzip stream | In the trace of a failed statement, DuckDB wrote the end of the stream too, so a partial file would pass for a whole one. |
| Exit with status 1 after any such discard | The statement still succeeds, and a notebook never exits. |
| Wrap `register_filesystem` | In `duckdb.register_filesystem(fsspec.filesystem("ringcache"))`, Python looks the function up before it imports this package. |
| Refuse at `open`, by the name | It misses `COMPRESSION gzip` with another name. |
| Refuse the first `write` | Chosen. In the trace, the statement failed and DuckDB removed no existing file. |

**Fix.** If `duckdb` is imported, an `open` looks for DuckDB's library on the native stack. The first write to such a file fails if it starts a gzip or zstd stream, or if the file is one
of the two scripts. The message names what works. A Python function that a statement calls is exempt if it uses a `with` block or `fsspec.open`.

**Tests.** Nine cases of `test_duckdb.py` failed without the fix. The tester's script holds. Only conda-forge's build of DuckDB 1.5.1 was run.

**Cost.** These statements need a gateway. `EXPORT DATABASE` fails only after it has stored the tables' files. An uncompressed `FORMAT blob` of gzip bytes is refused needlessly.
The list of unclosed files is DuckDB 1.5's, and a C library without `backtrace`, such as musl, has no check.
