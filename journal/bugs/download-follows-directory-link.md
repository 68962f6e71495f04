# A download follows a link to a directory inside its destination

**Found by** the tester of the clients.

**How it showed.** The destination had the link `best` to `step-1`. `ringcache cp -r` of a tree with `best/model` replaced `step-1/model`, and exited with 0.

**Cause.** `Batch.download` checks only the last segment of a name, and `os.Root` refuses only links that leave the root.

**Fix.** Every segment under the destination is checked before anything is created, at one `lstat` each. The destination itself may be a link.

**Test.** `test_download_refuses_link_to_directory_inside_destination` in `python/tests/test_cp_command.py` failed without the fix.
