# `put` omits a linked directory, and stores the commit marker

**Found by** the tester of the clients.

**How it showed.** A local table had a symbolic link to a partition on another disk. `put(recursive=True)` succeeded, and stored only `_SUCCESS`. s3fs does the same, whereas `ringcache cp -r` fails.

**Cause.** fsspec's walk does not enter the link, and `put_file` takes it for an empty directory.

**Fix.** A recursive `put` refuses a link to a nonempty directory that its walk has not entered, before the first upload, as the command does. A link that is the source itself is still followed.

**Test.** `test_put_stores_no_marker_without_linked_directory` failed without the fix. The tester's script holds.
