# Python's recursive `rm` leaves a commit marker without its files

**Found by** the tester of the clients.

**How it showed.** A client listed a table while a pipeline wrote it directly. After the pipeline had written `_SUCCESS`, `rm(recursive=True)` succeeded. It deleted the listed files, and left the marker with the others.

**Cause.** `rm` uses the cached listing. `cp`, `mv`, `get` and `ringcache rm` sync first.

**Fix.** A recursive or glob `rm` syncs its directories before it lists them.

**Test.** `test_recursive_rm_deletes_marker_written_after_listing` failed without the fix. The tester's script holds.

**Cost.** One listing in the store per directory argument. Not measured.
