# A certificate's expiry stalled that worker's paths for 18 s

**Found by** the tester of the operator's tools.

**How it showed.** One of three certificates expired during a slow upload to its worker. 12 of 40 requests through a gateway waited 18 s.

**Cause.** [The expiry](expired-certificate-stays-in-ring.md) started an ordinary drain, which stays in the ring for up to 20 s while accepted requests run.
Nobody could open a connection to the worker meanwhile.

**Fix.** That wait ends 2 s after the expiry, also in a drain that began earlier. The upload continues outside the ring.

**Rejected.** Leaving at once. Where all workers share a certificate, the first to notice could then rely on a successor that is about to stop.

**Test.** `TestLongWriteDoesNotKeepExpiredWorkerInRing` failed without the fix. In the tester's case none of the 40 requests takes over 5 s.

**Cost.** It [failed writes when certificates expired seconds apart](staggered-expiries-failed-writes.md). Since that fix, the worker leaves only if another certificate lasts 15 more minutes.
