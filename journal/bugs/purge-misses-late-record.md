# The trash gets the name of a key after its purge

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** The store answered the PUT of a hashed copy's record with 500, and applied it after a purge that had succeeded. The trash then held the key's name, without its bytes.
Nothing remains if the PUT is applied before the purge. 0.2.0 leaves the name too.

**Cause.** Only the requests that commit a copy reach `recordOutcome`. The two `putText` calls of `copyVersion` in `internal/worker/trash/retain.go` do not.

**Fix.** `putRecord` passes the outcome of each attempt to `recordOutcome`, so a purge fails while the store can still apply one.

**Test.** `TestPurgeFailsWhileARecordCanBeApplied` fails without that call. In the tester's script, the purge now fails.

**Cost.** After such an error, a purge of that path fails for 15 minutes, as it does after one of a copy.
