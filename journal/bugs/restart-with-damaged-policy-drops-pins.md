# A worker that restarts while `policy.json` is unreadable evicts pinned blocks

**Found by** the tester of the operator's tools, a model.

**How it showed.** Two workers were restarted in turn while `policy.json` had a syntax error. Both became ready, and a scan then evicted 88 of 100 pinned MiB. Repairing the file
brought back the pin, but no block.

**Cause.** `LoadPins` in `internal/worker/preload/pins.go` logs the failure and continues with an empty policy. Neither the data directory nor the ring has a copy of the pins.

**Fix.** Each worker keeps a snapshot of the pins, quotas and reserves in its data directory, and starts from it until it has read `policy.json`. It has no freshness rules: stale ones could be proposed to a new ring.
A goroutine of its own writes it, so no command waits for that disk. A directory from another cluster loses its snapshot.

Refusing to start was rejected, because a damaged file would then turn each restart into an outage.

**Test.** `TestRestartWithDamagedPolicyKeepsPins` was a known issue.

**Cost.** One small file, written at each start and change.
