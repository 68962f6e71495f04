# A multipart copy completes with parts of two versions

**Found by** the tester of the fixes of access and erasure. 0.2.0 has it too, and [the check of completions](move-truncated-long-upload.md) does not cover it.

**How it showed.** The source was replaced between two parts and then deleted, or part 1 was repeated after the replacement. The completion succeeded, and the copy had 5 MiB of each version.

**Cause.** `checkCopiedParts` admits an absent source, and a repeated first part overwrites the record.

**Open.** `TestKnownIssueMixedCopyOfDeletedSource` shows the first case.
