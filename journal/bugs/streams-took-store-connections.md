# Streamed uploads took all connections of a store that has few

**Found by** the tester of the fixes of the write path: with 64 connections and 80 PUTs at 256 KiB/s, 39 of 60 reads and 22 uploads failed. It came with [streaming](slow-store-timed-out-upload.md#streaming), and `64f86ac` has it too.

**Cause.** Streams get an eighth of the connection limit, which falls only after a dial has failed. Only a stream's start checked it.

**Fix.** A stream checks the limit before each chunk, and after a failure that has left its body incomplete. Those over the limit end, which the store cannot apply, and are spooled and sent again.

**Test.** `TestStreamIsSpooledWhenTheLimitFalls` fails without the fix. In the tester's script, all 60 reads and 80 uploads succeeded, and the slowest read took 4.1 s.

**Cost.** The start of such a body is sent twice. Reads wait until the worker has found the limit. A stream whose spool has failed keeps its connection.

**Open: other workers still starve.** The tester of these fixes sent 70 parts of one upload at 256 KiB/s each, on a store with 64 connections. 10 of 10 cold reads of another worker's keys got 503, and so did 12 parts.
With 20 parts all succeed. On `64f86ac` the reads succeed and 12 parts fail. From the code, the limit on streams follows only the worker's own connection limit: the worker with the streams sees no shortage, and the one
that sees it has no stream. No fix was tried, for lack of time. `TestKnownIssueStreamsTakeConnectionsOfOtherWorkers` shows the bug.
