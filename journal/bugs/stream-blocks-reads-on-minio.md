# On MinIO, a streamed PUT blocked the reads of its key

**Found by** the tester of the fixes of the write path: during a PUT of 60 MiB at 1 MiB/s, 6 of 6 GETs of the key hung, and some got 503. It came with [streaming](slow-store-timed-out-upload.md#streaming), and `64f86ac` has it too.

**Cause.** MinIO 2025-01-20 takes the object's write lock before it reads the body of a conditional PUT. Every PUT of a worker is conditional, and a stream runs at its client's pace.

**Fix.** The start-up probe pauses a conditional PUT of a new key, and sends three HEADs. If one takes over 1 s and then does not get 404, it has waited for the PUT, and the worker
spools each PUT. A HEAD whose response is only slow gets 404. Parts are still streamed. The probe reports MinIO, and neither versitygw nor the emulator without a connection limit.

**Tests.** `TestProbeFindsThatPutBlocksReadsOnMinIO` and `TestPutIsSpooledIfItWouldBlockReads` fail without the fix. In the tester's script, 0 of 334 GETs failed or took over 5 s.

**Cost.** Five requests at each start, and a pause of 1 s on MinIO beside the other checks. There a PUT has the known issues of a spooled upload: it needs the disk, and its second transfer is silent.

**The probe reported a lock that did not exist.** The tester of these fixes started five workers on the emulator. With 30 connections, 5 and 2 of them warned and spooled every PUT, with 64 connections 3, and without a limit none.
A HEAD that waits for a connection until the PUT has ended finds the key, as a blocked one does.

The HEADs now have a connection of their own, which a HEAD of another key opens first while the PUT waits. If that gets no answer within 5 s, the probe reports no lock. A late error on the open
connection still counts as a lock, because spooling is the safe side. `TestProbeDoesNotTakeConnectionShortageForLock`, the former expected failure, fails without this. `TestProbeFindsLockAfterConnectionShortage` and the test on MinIO
show that a real lock is still found. In the tester's script, 0 of 5 workers warn with 30 connections and with 64. It costs one request at each start, and up to 5 s on a store that is short of connections.
