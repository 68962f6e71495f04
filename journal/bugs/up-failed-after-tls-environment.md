# `up` without TLS failed in a shell that had used a cluster with TLS

**Found by** the tester of the [fix that exports the TLS authority](up-ignored-worker-table.md): after `source cluster.env`, the next `up` failed with "--tls-ca is set without --tls-cert and --tls-key".

**Cause.** `RINGCACHE_TLS_CA` is meant for clients, but the workers inherited it as their own `--tls-ca`.

**Fix.** `up` clears the variable for workers that have no certificate.

**Test.** `TestUpWithoutTLSIgnoresExportedAuthority` failed without the fix. The tester's script holds. No other tester has checked the fix.

**Cost.** None. Clients in that shell still use TLS until the variable is unset.
