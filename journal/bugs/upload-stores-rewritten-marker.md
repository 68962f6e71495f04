# An upload stores a commit marker that was rewritten after the walk

**Found by** the tester of the clients. **Open.**

**How it showed.** During `ringcache cp -r` or Python's `put` of a checkpoint directory, a trainer wrote `step-2/` and then `latest`. The upload succeeded, and the stored `latest` named a step without any file.

**Cause.** An upload walks its source once, and opens each marker only at its turn. Nothing compares that file with the one that the walk saw.

**Test.** `test_upload_omits_marker_rewritten_after_walk` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.
