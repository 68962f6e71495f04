# A handled signal fails the emptying of a file outside the mount's PID namespace (open)

**Found by** the tester of the clients, in 10 of 10 tries with a child that exits every 10 ms. `open(path, "w").close()` gives `EIO`, and the previous version stays.

**Cause.** Without `/proc`, the kernel's INTERRUPT of the FLUSH is [the only sign of a kill](mount-dying-writer-replaces-file.md). It does not name the signal.

**No fix was built.** A killed process and a live one that handles a signal send the same FLUSH, INTERRUPT and RELEASE. Ignoring the INTERRUPT would let the first empty a good file, while the second now gets an error and loses nothing.

**Test.** `TestKnownIssuesOfMount/own_PID_namespace/signal-during-emptying` is marked as expected to fail.

**Later.** [mount-close.md](../mount-close.md) has what replaced this state.
