# `CopyIf` reported "not applied" after it had replaced the destination

**Found by** the tester of the earlier leads.

**How it showed.** With `ReplacedETag` equal to the source's ETag and a throttled CreateMultipartUpload, `CopyIf` returned `SlowDown`. The destination had the source's metadata.

**Cause.** Such a copy has up to three steps, each of which writes the destination. The error of a later step was returned unchanged, although it speaks only of that step.

**Fix.** Once a step has been applied, every error is `ErrInternal`, with the cause in its text. An error that matched both was rejected: a caller who tests for `ErrPreconditionFailed` first would draw the wrong conclusion.

**Cost.** A move onto equal bytes used to start again after such a failure. It now fails, and keeps its source.

**Test.** `TestFailureAfterAnAppliedCopyHasAnUnknownOutcome`, which failed without the fix.
