# A gateway's expiry metric ignored its intermediate certificate

**Found by** the tester of the operator's tools.

**How it showed.** The intermediate in `--tls-cert` had 8 s left, and `ringcache_tls_certificate_expiry_timestamp_seconds` showed the leaf's 30 days. Clients then rejected the gateway without an earlier alert.

**Cause.** The gateway read only the leaf.

**Fix.** The metric has the first expiry among the certificates of `--tls-cert`.

**Rejected.** An exit at that time, as a worker's. A worker knows which authorities its peers trust, and a gateway does not know those of its clients. An expired cross-signed root
at the end of the file harms no client that trusts the newer root, and the exit would stop them all. So the tester's script still reports that `/readyz` stays 200.

**Test.** `TestGatewayReportsFirstExpiryOfItsChain` failed without the fix.

**Cost.** Such an expired certificate raises the alert until it is removed from the file.
