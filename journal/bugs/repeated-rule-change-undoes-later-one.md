# A repeated rule change undoes a later one

**Found by** the tester of the core. [An earlier check](check-of-the-freshness-rules.md) had suspected it for a paused worker. It is open.

**How it showed.** A worker was cut off for 5 s during `policy set --staleness 1h`, which succeeded at another worker. `policy set --staleness 0` succeeded next.
The worker returned and wrote the first rule again, in 7 of 9 trials. A GET then returned a version that a direct write had replaced 7 s earlier, with a staleness bound of 5 s.

**Cause.** `callAnyWorker` repeats a call after a disconnect, and nothing fences the first attempt. `prefixpolicy.Store.Update` applies its edit to whichever document it reads
within 30 s. By reading, `policy rm`, quotas, `pin` and `unpin` take the same path.

**Test.** `TestKnownIssueRepeatedRuleChangeUndoesLaterOne`.
