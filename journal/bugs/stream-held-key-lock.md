# A streamed PUT made other writers of its key wait for minutes

**Found by** the tester of the fixes of the write path: during a PUT of 2 GiB at 2 MiB/s, a small PUT of the key took 105 s, and a delete timed out. It came with [streaming](slow-store-timed-out-upload.md#streaming).

**Cause.** A writer holds its key's lock for 1 s plus its size at 20 MB/s. A stream took it after its first 64 KiB, and spent that time waiting for its client.

**Fix.** A stream holds the lock for at most 1 s. The lock only saves resends, and the store's condition orders the writes. A stream that loses is resent from the spool, under the full lock.

**Test.** `TestStreamDoesNotDelayOtherWritersOfItsKey` fails without the fix. The tester's script holds. Eight overlapping PUTs of 12 MiB and a small one each second all succeeded on MinIO, versitygw and the emulator.

**Cost.** Overlapping streams of over 1 s to one key are sent twice. With a full disk, the one that loses cannot be resent, and gets 503.

**That fix let streams starve a resend.** The tester of these fixes had two clients each PUT 128 MiB to one key nine times. In 2 of 2 runs, one PUT got 503, after about 17 s. It passes
with spooled uploads, before this fix, and on `64f86ac`. A resend takes the lock and the ETag while the other stream, whose lock has expired, still runs. It loses, and queues behind that writer's next stream,
until six rejections end it. No data is lost. The earlier lock is not restored, because one slow client then blocked all writers of its key for minutes.
A PUT is now spooled if its key has another large PUT in progress, so a resend loses to no new stream. `TestStreamsDoNotStarveAResendOfTheirKey` showed the bug before, and in the tester's
script 18 of 18 PUTs succeed. The second of two overlapping PUTs thus needs the spool's disk.

**On a slow store, spooled PUTs starved each other too.** The tester of histories had two clients overwrite one key with 16 MiB each, on a store that takes 5 MB/s. The lock assumed 20 MB/s, so it expired during every
transfer, and the next writer overtook the resend. Now each read of a spooled body renews the lock, for its initial duration plus the time that it has been held, which covers the bytes in the sockets' buffers. Only a request without progress loses it.
`TestSpooledPutKeepsItsLockWhileItMakesProgress` fails without that. In the tester's script every PUT succeeds, also beside a writer of 10 bytes a second. The cost is that other writers of the key wait for the whole transfer, however slow the store is.
