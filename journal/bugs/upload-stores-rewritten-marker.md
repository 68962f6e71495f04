# An upload stores a commit marker that was rewritten after the walk

**Found by** the tester of the clients.

**How it showed.** During `ringcache cp -r` or Python's `put` of a checkpoint directory, a trainer wrote `step-2/` and then `latest`. The upload succeeded, and the stored `latest` named a step without any file.

**Cause.** An upload walks its source once, and opens each marker only at its turn. Nothing compares that file with the one that the walk saw.

**Fix in Python.** `put` notes the inode, size and change time of each marker, and walks again until a walk has no new one. It stores a marker only if the file that it has read is unchanged.
That costs a second walk of a tree with markers. `test_put_stores_no_marker_that_was_rewritten_after_its_walk` tests it.

**Fix in the command.** It follows the rule for remote sources. A first walk notes each marker, and a second finds the files. A marker is stored only if, after its last byte is read, it has the noted inode, size and
modification time. One that only the second walk has is omitted, or fails the copy if a noted marker can publish it. That costs one more walk, with a stat only for markers.

**Test.** Both cases of `test_upload_omits_marker_rewritten_after_walk` in `python/tests/test_cp_command.py` failed without the fix.
