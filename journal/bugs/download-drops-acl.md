# A download drops the ACL of the file that it replaces

**Found by** the tester of the transfer and range fixes. 0.2.0 drops it too, with the whole mode.

**How it showed.** A file had mode 0600 and an ACL that let one more user read it. After `cp`, it had mode 0640 and no ACL: its group could read it, and that user could not.

**Cause.** `copyPermissions` in `internal/transfer/download.go` copies only the mode, whose group bits are the ACL's mask.

**State.** Open. `test_download_grants_no_access_that_the_replaced_acl_denied` shows it, and is marked as expected to fail.
