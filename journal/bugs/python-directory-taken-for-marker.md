# A directory that is named like a commit marker failed `mv`, `cp` and `get`

**Found by** the tester of the clients.

**How it showed.** With a subdirectory `checkpoint` or `latest`, every attempt raised `VersionChangedError` with "repeat the copy". Nothing was lost.

**Cause.** fsspec's plan has directories too, and they got a marker's stage. A directory never has a version, so it counted as a new marker in every listing.

**Fix.** Only objects are markers.

**Test.** `test_directory_with_the_name_of_a_marker_is_no_marker` failed for all three calls without the fix. The tester's script holds.

**Cost.** One more batch of cached stats when a listing has new markers.
