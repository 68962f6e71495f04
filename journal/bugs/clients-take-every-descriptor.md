# Clients take every file descriptor of a worker

**Found by** the testers of stress and of the S3 endpoint, independently.

**How it showed.** A worker had a limit of 4,096 descriptors, and 4,400 clients each kept one idle connection. 332 got no answer,
although the manual promised 503. The worker could accept no peer and open no store connection, but stayed in the ring, so reads
through the other workers fell to 2 a second and failed after 16 to 35 s.

**Cause.** Both limits on connections were the constant 32,768. Nothing read `RLIMIT_NOFILE`.

**Fix.** `internal/system/descriptors` reserves the highest descriptor numbers. The kernel assigns the lowest free number, so that of
an accepted socket shows how many are in use, by any part of the process. A client whose socket lies in the reserve gets `SlowDown`.
A write is refused once half of the reserve is in use, since it can need a spool file or a connection to the owner. Peers are always accepted.
A refused S3 connection without unread input now closes at once, instead of lingering for up to 5 s.

**Not built.** Two fixed limits computed at start. They would have to divide the descriptors between the two ports in advance, would
not count segments, spool files or peers, and would miss `prlimit`.

**Test.** `TestDescriptorLimit` in `test/e2e`. Without the fix, a native client gets no handshake, and writes start without a free descriptor.
Both testers' scripts hold: no connection without an answer, and 625 reads a second through the other workers, none failed.

**Cost.** Fewer clients fit under a low limit: 2,048 of 4,096 descriptors, and 11,808 of 20,000, less those already in use. Each connection
and each write takes a few more system calls (not measured). Under a limit of 8,192, the store's 2,048 connections alone can still use
up their part of the reserve. A native connection that sends nothing holds a descriptor for 10 s, because it could be a peer's.
