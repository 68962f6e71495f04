# A worker with an expired certificate stayed in the ring

**Found by** the tester of the operator's tools.

**How it showed.** After one worker's certificate had expired, 12 of 30 reads and of 30 writes through a new gateway failed after 30 s. Every
`/readyz` was 200, and no log named a certificate.

**Cause.** Heartbeats stayed on connections from before the expiry, while calls need new ones. Nothing read the expiry.

**Fix.** An expired certificate is refused at start. At the expiry, a worker drains and exits with a message, so a supervisor starts it with
the renewed files. `ringcache_tls_certificate_expiry_timestamp_seconds` gives warning.

**Test.** `TestWorkerLeavesWhenItsCertificateExpires` failed without the fix. The tester's script holds.

**Cost.** Workers that share a certificate exit together, and clients with open connections fail at once instead of at their next connection.

**The chain.** At first only the leaf was watched. A worker now verifies its certificate against `--tls-ca` at start, refuses an expired chain, and watches
the first expiry in the chain that lasts longest. Other failures of that check are ignored, since a single worker's clients can have an authority that it lacks.
`TestWorkerExitsWhenItsAuthorityExpires` replaces the known-issue test that showed the bug. A gateway does not know its callers' authorities, and checks its leaf.

**Gateways**, as the tester of the operator's tools found later, stayed ready after their certificate had expired, and lacked the metric. They now have
the worker's watch and metric. `TestGatewayWatchesItsCertificate` failed without that. The tester's script does not expect the exit, and fails to fetch the metrics.
