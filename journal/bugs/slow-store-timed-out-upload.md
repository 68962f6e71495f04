# A PUT that took the store over 60 s timed out in boto3

**Found by** the tester of the fixes of the S3 endpoint: 640 MiB to a store with 10 MB/s. It came with [spooling](uploads-without-checksum.md).

**Cause.** The client had sent everything, and heard nothing while the worker uploaded.

**Fix.** Once the body has arrived, a client that sent `Expect: 100-continue`, as boto3 does, gets a byte of an interim response every 5 s.

**That was not enough.** Any other client can be sent only nine bytes, which the confirmations need. Its read timeout must cover the upload to the store
too. The next tester showed that the interim bytes do not help pyarrow either, which gives up after 3 s below
1 byte/s: its parts of 10 MiB failed at 1 MB/s a stream and passed at 2 MB/s. s5cmd, whose HTTP client accepts five interim responses, failed an
upload after 616 s (one run).

**Test.** `TestSlowUploadKeepsItsClientWaiting`, which fails without the fix. The tester's script holds.

## Streaming

**Fix.** A body or part of over 1 MiB goes to the store while it arrives, in the `aws-chunked` encoding with a trailing CRC32. The start-up probe allows that only if
the store rejects a wrong trailer and stores a right one decoded, for a PUT and for a part. The emulator, versitygw and MinIO do. The spool keeps a copy for a resend,
and a stream goes on if the disk fails. The client confirms the condition before the store gets the last 64 KiB.

A [slow client](slow-uploads-blocked-other-writes.md) gets no connection unless its first 64 KiB arrive within 1 s, and loses it when a later chunk takes longer. Its
body is then spooled whole and sent again. Streams hold at most an eighth of the connection limit.

**Options left out.** Pacing the client cannot help while the digest is needed first: the second transfer is silent however long the first took. A declared
`Content-MD5` could be passed on, but a client that sends a trailer has declared nothing.

**A failed attempt.** Streaming alone passed at 1 MB/s and failed at 0.7 MB/s, where `64f86ac` passes. The kernel took megabytes ahead of the store. With
`TCP_NOTSENT_LOWAT` of 256 KiB on the store's connections, both pass. That also fixes a find of the tester of the history: a PUT of 3 MiB to a store with 50 kB/s
failed with "made no progress for 30s" while that buffer drained. `TestUploadIsNotReadFarAheadOfTheStore` fails without the option.

| pyarrow, one part of 10 MiB, one run each | `64f86ac` | Now |
|---|---|---|
| At a worker, 1 and 0.7 MB/s | 11 and 16 s | 11 and 16 s |
| At a gateway, 1 MB/s | Fails | 21 s |
| At a gateway, 0.7 MB/s | Fails | Fails |

**Tests.** `stream_test.go` in `internal/worker/writethrough`, `TestProbeFindsWhetherTrailersAreVerified`, and `TestDamagedUploadsAreRejected` for both checksums.
With streaming turned off, `TestLargeUploadIsReadAtTheStoresPace`, `TestLargeUploadNeedsNoDisk` and `TestStalledStreamReleasesItsConnectionAndIsSpooled` fail. The AWS CLI,
boto3, s5cmd, rclone and `ringcache cp` stored 1 to 70 MiB correctly on all three stores. s5cmd's upload of 11 minutes was not run again.

**Cost.** About 15 requests at each start. A client that pauses for 1 s has the start of its body sent twice. After a failure of the spool's disk, each streamed PUT takes a HEAD.

**What remains.** A body that is [not streamed](../../docs/clients/s3-api.md#bodies-and-checksums), or is resent, still has a silent transfer and needs the spool
(`TestKnownIssueSpooledUploadShowsNoProgress`, `TestKnownIssueStoreWithoutTrailersNeedsTheDisk`).
