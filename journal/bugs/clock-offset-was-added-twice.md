# The offset of the store's clock was added twice

**Found by** the tester who recorded clients' requests under faults.

**How it showed.** With a clock 20 minutes off, a new worker never became ready, and a running one answered copies and multipart uploads with 503.

**Cause.** The SDK learns the offset from `Date` even without retries, and adds it to the signing time. `skewSigner` then added its own. The earlier test sent only HEAD, GET and PUT.

**Fix.** The store client sets `DisableClockSkewCorrection`.

**Test.** `TestClockOffsetIsAddedOnce` fails without the fix. Both of the tester's scripts pass.

**Cost.** None.
