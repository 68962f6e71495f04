# Slow uploads held admission and store connections

**Found by** the tester of stress.

**Symptom.** 1,030 slow uploads of one access key failed another key's PUT of 100 bytes. With 1,300 slow small uploads, one abandoned call left
admission at 64 calls and 91% refused.

**Cause.** A call was admitted, and took a store connection, before its body had arrived. The client's time counted as the worker's.

**Fix.** The body is [spooled first](uploads-without-checksum.md), and admission moved into the writer, after the spool.

**Test.** `TestBodyThatIsStillArrivingHoldsNoAdmissionOrConnection`; its check of the store failed before. Both scripts hold: 640 PUTs/s before the
abandoned call, and 641 a minute later.

**Cost.** An overloaded worker reads the body of a PUT that it then refuses.
