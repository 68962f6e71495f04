# The trash gets the name of a key after its purge

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** The store answered the PUT of a hashed copy's record with 500, and applied it after a purge that had succeeded. The trash then held the key's name, without its bytes.
Nothing remains if the PUT is applied before the purge. 0.2.0 leaves the name too.

**Cause.** Only the requests that commit a copy reach `recordOutcome`. The two `putText` calls of `copyVersion` in `internal/worker/trash/retain.go` do not.

**State.** Open. Test: `TestKnownIssuePurgeMissesLateRecord`.
