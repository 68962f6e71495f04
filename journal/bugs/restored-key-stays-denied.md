# A key that was replaced and restored stayed denied on open connections

**Found by** the tester of the cluster fixes. The bug was never released.

**How it showed.** A worker without `--keys-file` had a mistyped secret in its credentials file for 3 s. A running gateway with the valid pair
then got 403 for every request, still after 75 s.

**Cause.** [Revocation](revoked-store-key-stays-valid.md) set a permanent flag on the key, and a native connection keeps the key of its handshake.

**Fix.** A key is revoked only while its ID and secret differ from the current pair. Closing the connections instead would have turned a clear 403
into an unknown outcome for the writes on them.

**Test.** `TestKeyIsRevokedOnlyWhileAnotherPairIsCurrent` failed without the fix. The tester's script holds.

**Cost.** Without a keys file, each authorization compares two pairs of strings. Not measured.
