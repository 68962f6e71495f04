# Tree copies published the marker of a run that they had not listed

**Found by** the tester of the clients' fixes.

**How it showed.** After a pipeline had republished a table directly, fsspec's `cp` and `mv` copied the new `_SUCCESS` without the new files, 4 of 4 times.
`ringcache cp -r` did so if the pipeline ran during the copy, once markers were copied last.

**Cause.** The listing was cached or old, and the store copies the current version.

**Fix.** fsspec syncs the directory first, as the CLI does. It stats the markers and lists again, so the listing has what they publish. Both copy or download a marker only
if its fingerprint is still the listed one. A condition on the ETag alone would not do, because most markers are empty.

**Tests.** `test_tree_copy_includes_direct_writes`, `test_marker_of_a_later_run_is_not_copied` and `TestBatch` failed without the fix. Both of the tester's cases hold.

**Cost.** A prefix sync per tree in fsspec's `cp` and `mv`, a second listing if the tree has a marker, and a sync and a stat per marker. The copy of a tree whose marker changes meanwhile fails.

## A rewrite with equal bytes

Within the second of the listed marker it kept the fingerprint, and between the comparison and the copy it passed the store's condition.

**Fix.** If a listed marker is under 10 s old, `cp -r`, fsspec and the mount wait 1.1 s, sync the directory and list it again. An earlier rewrite then has its files in the listing,
and a later one has another Last-Modified. The copy of a marker names the attributes that were compared, so its result is the listed version whatever the store has by then.

**Tests.** `TestNamespace/equal-marker`, the cases with equal bytes of `TestBatch` and `test_marker_of_a_later_run_is_not_copied`, and
`TestMover/copies_the_attributes_of_the_listed_marker` failed without the fix.

**Cost.** 1.1 s and a prefix sync for a tree with a marker under 10 s old, and up to three times that beside a writer of new markers. A rewrite in a later second of that wait
fails the copy, except on the mount, which lists up to three times. `cp --cached` does not wait. The age is [by the store's clock](marker-age-by-host-clock.md).
