# A download fetches a commit marker that was rewritten after its check

**Found by** the tester of the clients.

**How it showed.** A direct writer replaced `latest` while its GET was on the way. `ringcache cp -r` exited with 0, and the local `latest` named a step that had not been downloaded.

**Cause.** `writeCurrentVersion` starts again with the current version after `ErrVersionChanged`, for a listed marker too.

**Fix.** A listed marker is downloaded in its listed version, or the copy fails.

**Test.** `test_download_omits_marker_rewritten_after_check` in `python/tests/test_cp_command.py` failed without the fix.
