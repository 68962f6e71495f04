# A worker that restarts while `policy.json` is unreadable evicts pinned blocks

**Found by** the tester of the operator's tools, a model.

**How it showed.** Two workers were restarted in turn while `policy.json` had a syntax error. Both became ready, and a scan then evicted 88 of 100 pinned MiB. Repairing the file
brought back the pin, but no block.

**Cause.** `LoadPins` in `internal/worker/preload/pins.go` logs the failure and continues with an empty policy. Neither the data directory nor the ring has a copy of the pins.

**State.** Open. `TestKnownIssueRestartWithDamagedPolicyDropsPins` shows it, and is marked as expected to fail.
