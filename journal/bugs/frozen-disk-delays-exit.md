# A worker on a frozen disk does not exit (a limit of the kernel)

**How it shows.** Two workers, one with its data directory on a loop-mounted ext4 under `fsfreeze`. One run each, and the second twice:

| Case | Result |
|---|---|
| No disk write in progress, SIGTERM | It drains, moves its blocks and exits within a second. |
| A cold read of 64 MiB after the freeze, SIGTERM | It leaves the ring in 0.5 s, and is still there after 20 s. It exits with status 0 at the thaw. |
| The same, SIGKILL | It is still there after 20 s, and ends at the thaw. |

**Cause.** Threads in `pwrite` and `openat` sleep uninterruptibly in the kernel (`percpu_rwsem_wait`), and a process ends only with its last thread.
After SIGTERM, the move of blocks also waits for the disk tier in `tier.walkSegments`, so the native and admin ports stay open.

**Rejected.** A deadline for the whole shutdown. It could do no more than SIGKILL, and the worker has already handed over its paths.
It could help on a file system whose waits are killable, such as NFS, which was not run. A second signal does the same there.

The [manual](../../docs/operations/deployment.md#restart-and-removal) states the limit.
