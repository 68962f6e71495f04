# A recursive `cp` succeeded after its source was deleted

**Found by** the tester of the clients.

**How it showed.** A rotation removed `step-100/` while `fs.cp("step-100/", "best/", recursive=True)` ran. The call succeeded, and `best/` had 10 new and 40 old shards under its old index.

**Cause.** fsspec's recursive copy ignores absent sources. The sidecar applied that to commit markers, and to the files that they publish.

**Fix.** A copy that has a commit marker, or whose listings had one, skips no source, even with `on_error="ignore"`. It raises `FileNotFoundError` before it writes the marker.
The sidecar is the only caller that sets `Mover.SkipAbsentSources`, so the commands were not affected.

**Test.** `test_copy_of_a_published_tree_skips_no_deleted_source` failed without the fix. The tester's script holds.

**Cost.** A copy of a table fails if a cleanup removes one of its listed files meanwhile, and must be repeated.
