# Certificates that expired seconds apart failed accepted writes

**Found by** the tester of the core's fixes. [An earlier fix](expired-certificate-stalls-paths.md) had widened it from expiries over 20 s apart to 2 s.

**How it showed.** Four certificates expired 4 s apart during slow PUTs at every worker. The store got each write, but 15 of 24 ended with 500, since their syncs failed.

**Cause.** An expired worker left the ring as soon as any member had accepted its hold, even one that was about to expire and leave too.
By the code, a worker outside the ring then needs new connections to follow the ring, and expired certificates rule those out.

**Fix.** An expired worker asks for a successor whose certificate outlasts the 15 minutes that it waits for its requests. Without one, it stays in the ring until they have finished.

**Rejected.** The same condition for every drain. A rolling restart that renews certificates in their last minutes would then stall the first worker's paths.

**Test.** `TestStaggeredCertificateExpiriesFailNoAcceptedWrite` failed without the fix. In the tester's script no PUT fails with expiries 3, 4 or 22 s apart.

**Cost.** The `hold` call between workers has one more field. If all other certificates expire within 15 minutes, a long request keeps an expired worker in the ring,
where no new connection reaches its paths. `TestKnownIssueExpiredWorkerHasNoSuccessor` shows that. Leaving instead is what failed the writes.
