# A worker with an expired certificate stayed in the ring

**Found by** the tester of the operator's tools.

**How it showed.** After one worker's certificate had expired, 12 of 30 reads and of 30 writes through a new gateway failed after 30 s. Every
`/readyz` was 200, and no log named a certificate.

**Cause.** Heartbeats stayed on connections from before the expiry, while calls need new ones. Nothing read the expiry.

**Fix.** An expired certificate is refused at start. At the expiry, a worker drains and exits with a message, so a supervisor starts it with
the renewed files. `ringcache_tls_certificate_expiry_timestamp_seconds` gives warning.

**Test.** `TestWorkerLeavesWhenItsCertificateExpires` failed without the fix. The tester's script holds.

**Cost.** Workers that share a certificate exit together, and clients with open connections fail at once instead of at their next connection.

**What remains.** Only the leaf is watched, not an authority that expires before it (`TestKnownIssueExpiredAuthorityIsAccepted`).
