# Ranges of one file came from two versions in Go and Python

**Found by** the testers of the clients and of the open leads.

**How it showed.** After a direct overwrite, one batch returned a cached range of the old version and an uncached one of the new, and zarr returned a value that neither had.
Beside a writer, `pandas.read_parquet` returned no rows in 60 of 523 reads.

**Cause.** Each range read the current version by itself. zarr and pyarrow read the index and the data in separate calls.

**Fix.** `ReadBatch` repeats the reads of a path whose versions differ, and `cat_ranges` compares across its batches. For separate calls, the file system remembers the version and the
first position of each file's ranged read, and refuses a read of another version that does not start over. `docs/python.md` has the rule.

The S3 endpoint's guard would not do: it admits a version that a write through the cache has replaced, which is the Parquet case, and the sidecar sees neither threads nor
which read of an open file is its first.

**Tests.** `TestReadBatchReturnsOneVersionOfEachPath` and three tests in `test_versions.py` fail on the previous release. The tester's Parquet case gave 702 correct results, 88
`VersionChangedError` and no wrong one; with one open file it gave 1,087 and 2. Its zarr case now ends with that error, which it does not expect.

**Cost.** A program that reads unrelated ranges of a changing file through fsspec gets one error per overwrite. `Client.read` and `Client.open` have no such check.

**What remains.** In each row the file system receives the same calls, in the same order, and sees the same store.

| Calls | Must be refused | Must succeed |
|---|---|---|
| Index, overwrite, index, range | Another reader has read the second index, and the range is the first reader's | One reader has started over |
| Overwrite, range | The index came from another process, before the overwrite | It came from there after the overwrite, or the range needs no index |

`test_reader_is_refused_after_another_has_started_over` is expected to fail. Refusing the first row would leave no way to read a file again after an overwrite, and refusing the second would refuse every first range.
Threads do not tell readers apart, since zarr and pyarrow read from pools, and neither passes a version or any other state with a range.

**Marked test.** `test_two_readers_in_one_process_do_not_combine_versions` shows the case of two readers, and is expected to fail. Its calls are an index, an overwrite, the index again, and a range.
If one reader made them, the range belongs to the new index and must be served. If a second reader read the new index, it belongs to the old one and must be refused.
