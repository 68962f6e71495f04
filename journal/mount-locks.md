# An fcntl lock certifies the version

**Problem (W12).** A read-only descriptor stays with its version, so a `mode=ro` SQLite connection read 0, 1, 2, 0 across a checkpoint.
[The bug's entry](bugs/mount-read-only-sqlite-goes-back.md) shows why refusing the read does not work: the page cache answers it.

**Chosen.** The lock is the only request that reaches the mount, so it is refused on an outdated version, and while it is held, so are changes in place by lock holders (`versionlocks.go`). It costs a cached stat per such lock.

| Real SQLite, on a host and in a sidecar | The reader gets | The writer |
|---|---|---|
| WAL | 0, 1, 2, 2 | Commits; its explicit checkpoint fails. The final value is 2. |
| Rollback journal | 0, then `disk I/O error` | Commits |

The results are the same with the writer in another process and in the reader's.

**Changes to the prototype.**

- It refused only *another* holder. SQLite shares one lock among a process's connections, so the rule covers the lock's own process too.
- It took the lock and withdrew it after a failed check, which also drops the caller's earlier locks in that range. The check now comes first, under the path's mutex.
- A read-only close sends no FLUSH, so its lock outlives it briefly. A refused write waits 50 ms for that RELEASE, as a conflicting lock does.

**Limits.** A write through a mapping cannot be refused. Locks do not reach other mounts. The differential model allows each refusal only where its precondition can hold.
