# `put` omits a linked directory, and stores the commit marker

**Found by** the tester of the clients. **Open.**

**How it showed.** A local table had a symbolic link to a partition on another disk. `put(recursive=True)` succeeded, and stored only `_SUCCESS`. s3fs does the same, whereas `ringcache cp -r` fails.

**Cause.** fsspec's walk does not enter the link, and `put_file` takes it for an empty directory.

**Test.** `test_put_stores_no_marker_without_linked_directory` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.
