# A change in place keeps metadata that describes the previous bytes

**Found by** the tester of the clients. **Open.**

**How it showed.** rclone uploaded two files, which Python or a mount then changed. `rclone sync` skipped the one of unchanged size, and exited with 0. It rejected the one that it had uploaded in parts as corrupted.

**Cause.** An append or a change in place keeps all user metadata, including rclone's `mtime` and `md5chksum`.

**Test.** `test_append_drops_metadata_of_previous_content` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.
