# Streamed uploads took all connections of a store that has few

**Found by** the tester of the fixes of the write path: with 64 connections and 80 PUTs at 256 KiB/s, 39 of 60 reads and 22 uploads failed. It came with [streaming](slow-store-timed-out-upload.md#streaming), and `64f86ac` has it too.

**Cause.** Streams get an eighth of the connection limit, which falls only after a dial has failed. Only a stream's start checked it.

**Fix.** A stream checks the limit before each chunk, and after a failure that has left its body incomplete. Those over the limit end, which the store cannot apply, and are spooled and sent again.

**Test.** `TestStreamIsSpooledWhenTheLimitFalls` fails without the fix. In the tester's script, all 60 reads and 80 uploads succeeded, and the slowest read took 4.1 s.

**Cost.** The start of such a body is sent twice. Reads wait until the worker has found the limit. A stream whose spool has failed keeps its connection.

**Other workers still starved.** The tester of these fixes sent 70 parts of one upload at 256 KiB/s each, on a store with 64 connections. 10 of 10 cold reads of another worker's keys got 503, and so did 12 parts.
With 20 parts all succeed. On `64f86ac` the reads succeed and 12 parts fail. From the code, the limit on streams follows only the worker's own connection limit: the worker with the streams sees no shortage, and the one
that sees it has no stream.

**The second fix.** While a worker has four or more streams, and one has waited for its client for over 1 s and over half of its time, the worker sends a HEAD on a new connection each second.
If one gets no response within 2 s, such streams move to the spool for the next 30 s, down to three. A stream that waits for the store stays, since its client needs to see progress.
A fixed small limit on slow streams was rejected on paper: it would double the time of slow uploads on every store.

`TestSlowStreamsReleaseConnectionsForOtherWorkers`, the former expected failure, fails without it. In the tester's script, 10 of 10 reads and 70 of 70 parts succeed, and in the first one the slowest read takes 0.2 s.

**Its cost.** Up to one HEAD and one connection a second for each worker with slow streams. Other workers can wait about 3 s. A pause of the store counts as a shortage too, and those bodies are then sent again.
