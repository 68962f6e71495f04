# Check of the fixes of Python's transfers, `cp` and S3 ranges

A tester who wrote none of them ran them on real processes, beside 0.2.0.

## Finds

| Bug | In 0.2.0 |
|---|---|
| [`OVERWRITE` with a trailing slash keeps the old files](duckdb-overwrite-with-slash-keeps-old-files.md) | Yes |
| [A failed commit replaces some parts of a table](failed-commit-mixes-table.md) | No |
| [A read after an overwrite gets 412](new-read-after-overwrite-is-refused.md) | No |
| [A pattern in a bucket's name raises](bucket-pattern-is-refused.md) | No |
| [A download drops an ACL](download-drops-acl.md) | Yes |

Two further costs: a Python reader that has read a log's header gets `VersionChangedError` at each attempt to read the tail after another process's append, until it starts over.
And after the sidecar is killed, a commit stores its small files before it fails for a large one. Both differ from 0.2.0.

## What held

- pyarrow and polars, by name and by listing, beside overwrites: no mix in 2,711 reads, and 27 refusals. 0.2.0 mixed 20 of 2,708. The writer stopped after 8 s, when a worker was killed.
- Sequential reads after an overwrite, at one endpoint and with a stable pool: pyarrow, polars, s5cmd, s3fs and sharded zarr.
- On versitygw, 30 cases of PUT, copy, completion, delete, `cp` and restore kept a file without an ETag.
- Restarts of MinIO under writes: none of 84 stored writes that failed was reported as not applied.
- A DeleteObjects whose admission took 17 s got 412, deleted nothing, and was refused again when repeated.
- 288 cases of `put`, `get`, `cp` and `mv` gave a name with brackets the same outcome as a plain one.
- `to_parquet` stored its zip archive, and kept the old one after four kinds of failure.
- Transactions with a fork, a signal handler's dataset, and an exclusive file or an append that a direct write precedes. `cp` with linked roots, `LINK/..` and modes.

Not run: Lightning, a cut DeleteObjects response, `CopyIf`, suspended versioning, the late handover, and a user other than root.

## Changed tests

| Test | Verdict |
|---|---|
| `TestFetchInProgressStoresNoErasedBlock` | Justified. It still fails with the cache's refusal removed. A run in which the GET is repeated proves nothing, and logs that. |
| `test_copies_are_listed_and_restored` | Justified, with equal assertions. After a listing of the bucket, 7 of 12 such deletes got `missed` without the sync, and none with it. |
| `TestDescriptorLimit/ExcessConnections` | As strict: its limits and assertions are unchanged, and a worker that refuses no S3 connection would still fail it. |
| The guard's three scripts, the late `ObjectChanged`, the 499 and the file without an ETag | Stricter, or required by the fix. |
| `test_reader_that_starts_over_is_not_refused` | Required by the fix. `test_index_is_outdated_by_own_overwrite` covers the old case. |
| The four tests of `mkdir`, and the three replaced ones | Deleted with their feature, or replaced by ones that require the exact outcome. |
