# A store that is not strongly consistent was accepted

**Found by** the audit of the promises, as an assumption that nothing checked.

**How it showed.** The start-up probe passed behind a proxy that repeated old responses to HEAD, GET or LIST, or whose `Date` was a minute ahead.

**Cause.** The probe checked conditions and the order of listings, and never read a key both before and after a write.

**Fix.** It sends all three reads after a key's creation, overwrite, deletion and second creation. A stale answer refuses the store. So does a Last-Modified over
5 s before the `Date` of a response that preceded the PUT. The opposite skew only makes a file look young for longer.

**A failed attempt.** The first version began with the reads. They wait 12 s for an unreachable store, so a worker logged nothing for two minutes.

**Test.** The four cases of `TestProbeRefusesAStoreThatIsSeenStale` failed without the fix. The emulator, versitygw and MinIO pass the probe.

**Cost.** 17 requests at each start, in eight round trips beside the other checks.

**What no probe can see.** A store that has answered every request correctly cannot be told from a consistent one. It can still be stale rarely, under load, in a
failover, at another of its servers or in another bucket, and a clock can step later. `TestKnownIssueStoreThatIsStaleElsewhereIsAccepted` shows that.
