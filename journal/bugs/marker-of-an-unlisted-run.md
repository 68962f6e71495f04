# Tree copies published the marker of a run that they had not listed

**Found by** the tester of the clients' fixes.

**How it showed.** After a pipeline had republished a table directly, fsspec's `cp` and `mv` copied the new `_SUCCESS` without the new files, 4 of 4 times.
`ringcache cp -r` did so if the pipeline ran during the copy, once markers were copied last.

**Cause.** The listing was cached or old, and the store copies the current version.

**Fix.** fsspec syncs the directory first, as the CLI does. It stats the markers and lists again, so the listing has what they publish. Both copy or download a marker only
if its fingerprint is still the listed one. A condition on the ETag alone would not do, because most markers are empty.

**Tests.** `test_tree_copy_includes_direct_writes`, `test_marker_of_a_later_run_is_not_copied` and `TestBatch` failed without the fix. Both of the tester's cases hold.

**Cost.** A prefix sync per tree in fsspec's `cp` and `mv`, a second listing if the tree has a marker, and a sync and a stat per marker. The copy of a tree whose marker changes meanwhile fails.

**What remains.** A rewrite with equal bytes within the same second, or between the comparison and the copy, is not detected.
