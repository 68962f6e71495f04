# A revoked store key kept its access through the workers

**Found by** the tester of backups and restores.

**How it showed.** A worker without `--keys-file` had its credentials file rewritten, and the old key was revoked at the store. A PUT with the
old key was stored, and the new key got 403. A worker also accepted a temporary key pair as its client key.

**Cause.** The client key was read once, while the store client reloads its key.

**Fix.** The client key follows the store client's, every 500 ms. The replaced key loses its grants, so open connections lose access too.
Credentials with a session token are refused without a keys file. A restart at each change would have drained all workers at once.

**A second bug**, found by the test: a new secret under the same access key ID never reached the store's requests, which failed with
`SignatureDoesNotMatch`. The SDK's signer caches the day's signing key by ID. Each secret now has its own signer.

**Test.** `TestClientKeyFollowsStoreKey` failed without either fix. The tester's script holds.

**Cost.** Clients that share the workers' key must be restarted with the new one, or the workers need a keys file.
