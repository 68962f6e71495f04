# An append after a failed removal dropped the tags

**Found by** the tester of the mount's fixes, on versitygw and MinIO.

**How it showed.** A tagged file was open with `O_APPEND`, and the store denied its `unlink`, or a `rename` onto it. The next append succeeded and dropped the tags.

**Cause.** A removal first downloads an open file into its spool. The [check for tags](mount-append-drops-tags.md) took the spool as proof that the file had been changed, and so checked.

**Fix.** The file records its first change in a field of its own.

**Tests.** `TestNamespace/tag-check-after-failed-removal` failed before. The tester's script now gets `EPERM` after both calls.

**Cost.** The GetObjectTagging that had been skipped.
