# A change in place keeps metadata that describes the previous bytes

**Found by** the tester of the clients. **Open.**

**How it showed.** rclone uploaded two files, which Python or a mount then changed. `rclone sync` skipped the one of unchanged size, and exited with 0. It rejected the one that it had uploaded in parts as corrupted.

**Cause.** An append or a change in place keeps all user metadata, including rclone's `mtime` and `md5chksum`.

**Test.** `test_append_drops_metadata_of_previous_content` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.

**Why it is open.** S3 does not say which user metadata derives from the bytes. An append to an object with `x-amz-meta-mtime` makes the same calls whether that is rclone's time of the content, which must go,
or an application's own value, which the manual promises to keep. A list of known names would guess, and would miss other tools. No such list was tried.
