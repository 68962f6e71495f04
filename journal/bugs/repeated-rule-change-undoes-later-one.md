# A repeated rule change undoes a later one

**Found by** the tester of the core. [An earlier check](check-of-the-freshness-rules.md) had suspected it for a paused worker.

**How it showed.** A worker was cut off for 5 s during `policy set --staleness 1h`, which succeeded at another worker. `policy set --staleness 0` succeeded next.
The worker returned and wrote the first rule again, in 7 of 9 trials. A GET then returned a version that a direct write had replaced 7 s earlier, with a staleness bound of 5 s.

**Cause.** `callAnyWorker` repeats a call after a disconnect, and nothing fences the first attempt. `prefixpolicy.Store.Update` applies its edit to whichever document it reads
within 30 s. By reading, `policy rm`, quotas, `pin` and `unpin` take the same path.

**Fix.** The client [confirms](repeated-purge-deletes-later-copies.md) between each read of `policy.json` and the PUT under its ETag. That left one case, found by reading: an abandoned PUT is in transit,
and the next command finds nothing to change and writes nothing. So a client's change always writes a new version. Every success then fences all earlier attempts, and a lost call can still be repeated.

**Tests.** `TestRepeatedRuleChangeSparesLaterOne` fails without the confirmation, and `TestChangeWithoutEffectFencesAnEarlierWrite` without that write.

**Cost.** By counting: a round trip, and a PUT for a command that changes nothing. A client that pauses before its confirmation delays that worker's other accesses to `policy.json` by up to 10 s.
