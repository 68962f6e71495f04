# A slow store kept a worker out that had left for its connections

**Found by** the tester of histories.

**Symptom.** The worker could connect again, but did not return while the store took 1.5 s per request.

**Cause.** It returns after one request on a new connection, which had the 1 s timeout of the probes that are compared with those of witnesses.

**Fix.** That request has the ordinary timeout of 20 s. The probes that decide on a drain are unchanged.

**Test.** `TestWorkerThatLeftForConnectionsReturnsToSlowStore` fails without the fix.

**Cost.** A request that hangs delays the return by up to 20 s instead of 1 s.
