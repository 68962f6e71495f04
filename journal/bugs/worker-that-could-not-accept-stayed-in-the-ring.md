# A worker that could not accept connections stayed in the ring

**Found by** the tester of the ring's fixes. With `RLIMIT_NOFILE` lowered on one of four workers, 3 of 24 reads through a new gateway
failed after about 40 s.

**Cause.** Only failed connections to the store started the probes that make a worker leave. The requests that would have needed one never arrived.

**Fix.** A failed `accept` on the native or the S3 listener starts the probes too. As before, the worker leaves only after 2 s in which
its own probes fail and a witness's succeed, and returns after a successful one.

**Tests.** `TestWorkerThatCannotAcceptLeavesAndReturns` fails without the watched listeners. The tester's script fails no read.

**Cost.** While `accept` fails, the worker and each of its witnesses probe the store with a HEAD on a new connection, up to five times a second.
