# Python's recursive `rm` leaves a commit marker without its files

**Found by** the tester of the clients. **Open.**

**How it showed.** A client listed a table while a pipeline wrote it directly. After the pipeline had written `_SUCCESS`, `rm(recursive=True)` succeeded. It deleted the listed files, and left the marker with the others.

**Cause.** `rm` uses the cached listing. `cp`, `mv`, `get` and `ringcache rm` sync first.

**Test.** `test_recursive_rm_deletes_marker_written_after_listing` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.
