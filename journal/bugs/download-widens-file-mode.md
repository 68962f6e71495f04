# A download makes a private file readable by all

**Found by** the tester of the clients.

**How it showed.** `ringcache cp` replaced a local file of mode 600. The new file had mode 644.

**Cause.** `Batch.download` renames a temporary file of mode 666 less the umask, and ignores the mode of the replaced file.

**Fix.** The temporary file starts with mode 600, and gets the owner, group and mode of the replaced file before its first byte. If the group cannot be set, the new group gets no more than all others.
Access control lists are not copied.

**Test.** `test_download_keeps_mode_of_replaced_file` and `test_download_keeps_owner_of_replaced_file` in `python/tests/test_cp_command.py` failed without the fix.
