# A download drops the ACL of the file that it replaces

**Found by** the tester of the transfer and range fixes. 0.2.0 drops it too, with the whole mode.

**How it showed.** A file had mode 0600 and an ACL that let one more user read it. After `cp`, it had mode 0640 and no ACL: its group could read it, and that user could not.

**Cause.** `copyPermissions` in `internal/transfer/download.go` copies only the mode, whose group bits are the ACL's mask.

**Fix.** On Linux, the temporary file gets the replaced file's ACL before its mode. If that has none, the ACL inherited from the directory is removed: the mode would have enabled its entries, which was the same bug.
The file keeps mode 0600 if the ACL cannot be read or set, or if it has one and its group cannot be kept. It costs two system calls for each replaced file. The ACLs of macOS and NFSv4 are not copied.

**Test.** Both cases of `test_download_keeps_the_acl_of_the_replaced_file` failed without the fix. The tester's script holds. Only root was tested.
