# Slow uploads held admission and store connections

**Found by** the tester of stress.

**Symptom.** 1,030 slow uploads of one access key failed another key's PUT of 100 bytes. With 1,300 slow small uploads, one abandoned call left
admission at 64 calls and 91% refused.

**Cause.** A call was admitted, and took a store connection, before its body had arrived. The client's time counted as the worker's.

**Fix.** The body is [spooled first](uploads-without-checksum.md), and admission moved into the writer, after the spool.

**Test.** `TestBodyThatIsStillArrivingHoldsNoAdmissionOrConnection`; its check of the store failed before. Both scripts hold: 640 PUTs/s before the
abandoned call, and 641 a minute later.

**Cost.** An overloaded worker reads the body of a PUT that it then refuses.

**Open: that wait has no bound.** The tester of the endpoint's fixes saw small writes wait 78 s, longer than the usual read timeout of S3 clients (`TestKnownIssueSmallWriteWaitsForASlowPut`).
A bound of 45 s [starved queued PUTs](lock-timeout-starved-queued-puts.md), and was undone. The store applies a conditional PUT only at its end, so one of the two must wait or lose.
