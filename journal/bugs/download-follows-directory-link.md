# A download follows a link to a directory inside its destination

**Found by** the tester of the clients. **Open.**

**How it showed.** The destination had the link `best` to `step-1`. `ringcache cp -r` of a tree with `best/model` replaced `step-1/model`, and exited with 0.

**Cause.** `Batch.download` checks only the last segment of a name, and `os.Root` refuses only links that leave the root.

**Test.** `test_download_refuses_link_to_directory_inside_destination` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.
