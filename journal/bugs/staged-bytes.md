# Staged bytes had no checksums, outlived `evict`, and could hold memory for an hour

**Found by** a model that did not write [the cache of written bytes](../caching-written-bytes.md), by reading it. Each fix has a test that fails without it, except where a row says so.

| Fault | Cause | Fix |
|---|---|---|
| A part that its disk lost or damaged was served for ever, under the right ETag | The store verifies a spool, but nothing verified a staged body. The block cache then computed checksums of the wrong bytes. A failed writeback suffices, because spools are not synced. | `SpoolFile` keeps a CRC32C per 64 KiB in memory. The resend with Content-MD5 reads through it too, since it computed that digest from the file; that use has no test. |
| `evict` succeeded while parts of the path stayed in `--data-dir`, and a later completion cached them | Staged bodies had no path | `Erase` frees them, and waits for their files to close. |
| `evict` could overtake a written block on its way to a disk | It waited until the block was readable in memory, and not for replaced assemblies | It waits for the block's task. No test forces this order. |
| Unread PUT bodies held half of the spool's memory for an hour. Each later write then waited 200 ms, and was not cached. | A second write of the path, or a failed block owner, leaves a body unread | It moves to a file after 1 s. |
| With a hung `--data-dir`, every part waited 200 ms | The same timeout | After one timeout, writes stop waiting until memory is free again. |
| Staged parts kept space that an upload needed | Free space was checked only when staging | A spool on a nearly full disk discards them. |

## What held

- `TestWrittenBytesMatchTheStoreUnderFaults`: concurrent, replaced, copied, unlisted and reordered parts, repeated completions, direct writes, lost responses, a crash and a rejoin, and SSE-KMS.
  Its first version missed the removal of the comparison of part ETags, and so it got parts that are replaced directly in the store.
- A script of such uploads on MinIO, MinIO with SSE-KMS, and versitygw: 148, 149 and 215 reads equalled the store's bytes and metadata. The cache supplied about 60% of their bytes. In the last quarter, one worker's files were limited to 3 MiB.
- `verify` for 60 s on four workers and a gateway with the race detector, with one crash and one pause: 49,180 requests, no violation, error or race.
- Ceph 16 returns no ETag for a completion, and the store client derives one from the list, so the comparison with the list proves nothing there. That is harmless: those blocks have the bytes of that ETag in any case.
- Python: reused buffers, a fork, a signal, a killed sidecar and a refused part, each with a response outstanding.
- The gateway, on three shared cores, three alternating runs with files of 512 MiB. A lone reader's first reads took 65 to 75 CPU ticks per GiB, against 66 to 77 at 8dba8e2.
  A reader that repeats a file within 8 s counts as two: 68 to 92 ticks against 65 to 76, and 298 MB of memory against 50.

## Verdicts on fault tests

- `transfer`'s `TestBatch` is **confirmed**. Only the route of the setup's write changed. The prefix is still synced, the test still waits until the held request has arrived, and its assertions are the same.
- No other test was found to miss its fault. The search was by text, for tests with a fault on GET and for writes over 1 MiB. The former take their large files from datasets or direct writes.

## Left

- **`TestWrittenBytesMatchTheStoreUnderFaults` failed once, and the cause is unknown.** An output filter dropped the message. It would have kept a report of wrong bytes, so the failure was
  in the cluster's setup, or was a crash that the check of the logs found. The run took 8 s, as a complete one can, which suggests a crash. 56 further runs, and 6 with the race detector, did not reproduce it. Keep the output of the next failure.
- No real hung disk was tried. By the code, a hung read of a staged file blocks a worker's orderly exit, and `evict` of that path fails.
- A paused owner delays the acknowledgment of a part or of a PUT over 1 MiB by up to 1 s, until it leaves the ring.
- A store that ignores the condition on a copy's source can still cause wrong blocks, if direct writes replace the source before the copy and restore its ETag before the following HEAD.
