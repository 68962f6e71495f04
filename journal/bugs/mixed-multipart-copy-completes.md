# A multipart copy completes with parts of two versions

**Found by** the tester of the fixes of access and erasure. 0.2.0 has it too, and [the check of completions](move-truncated-long-upload.md) does not cover it.

**How it showed.** The source was replaced between two parts and then deleted, or part 1 was repeated after the replacement. The completion succeeded, and the copy had 5 MiB of each version.

**Cause.** `checkCopiedParts` admits an absent source, and a repeated first part overwrites the record.

**Fix.** A repeated part keeps the first record, by `If-None-Match`. `TestRepeatedPartKeepsItsFirstRecord` failed without that.

**Open** for the deleted source, which `TestKnownIssueMixedCopyOfDeletedSource` shows. At the completion that looks like a copy of one version whose source was then deleted, where a refusal
would lose the only bytes. Left to try: every part compares its source with a durable record, at one GET each.
