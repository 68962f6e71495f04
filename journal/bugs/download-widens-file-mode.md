# A download makes a private file readable by all

**Found by** the tester of the clients. **Open.**

**How it showed.** `ringcache cp` replaced a local file of mode 600. The new file had mode 644.

**Cause.** `Batch.download` renames a temporary file of mode 666 less the umask, and ignores the mode of the replaced file.

**Test.** `test_download_keeps_mode_of_replaced_file` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.
