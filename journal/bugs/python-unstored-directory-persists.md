# A failed write leaves a directory in its process, so a repeated `put` nests its tree

**Found by** the tester of the Python fixes. It is new with [the fix of `makedirs`](python-made-directory-was-absent.md).

**How it showed.** A recursive `put` to `bucket/table` failed at its first file. Its repetition succeeded, into `bucket/table/table/`. After a failed or rolled-back write, `exists` was true,
`pandas.read_parquet` returned an empty frame, `mv` chose another destination, and a repeated partitioned `COPY` of DuckDB failed. After `makedirs` of an existing directory, it outlived the deletion of its files by another client.

**Cause.** fsspec, pyarrow and DuckDB make the parent directory before a write. `EmptyDirectories` forgets it only when the file system stores a file under it or removes it, and also records one that has files.

**Fix.** The record is gone, and `mkdir` does nothing again, as in 0.2.0. No rule can repair it: `makedirs` before a write that fails, and `makedirs` for its own sake, are the same call.
Lightning's logger has [another fix](python-made-directory-was-absent.md). The two tests of fsspec's suite run unchanged again.

**Test.** `test_repeated_put_has_the_same_destination` and `test_existing_directory_follows_the_store_after_makedirs`, in `python/tests/test_directories.py`, failed without the fix.
