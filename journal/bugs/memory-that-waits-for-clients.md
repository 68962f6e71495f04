# Memory that waits for a client is not counted (open)

**Found by** the testers of the limits, the data path and the S3 endpoint. Each script showed its bug again after this release's other fixes.

| Trigger, with `--memory-limit 256MiB` | Result | Test |
|---|---|---|
| 1,700 slow uploads | 414 MiB resident | `TestKnownIssueSlowUploadsExceedMemoryLimit`, at 332 MiB |
| 1,200 slow readers of blocks on disk | 416 MiB | None of its own |
| 10,000 idle TLS connections | 661 MiB | None of its own |
| 1,500 slow readers, without a disk tier | 0 of 60 pinned files remain | `TestKnownIssueReadersOfOtherBlocksEvictPinnedOnes` |
| Open reads by `versionId`, at any limit | The fifth at a gateway, and the second at a worker of 512 MiB, get `SlowDown` | `TestKnownIssueOpenReadOfEarlierVersionBlocksOthers` |

**Cause.** The budget assumes 32 KiB for a request and nothing for a connection. A forwarded upload holds 256 KiB, and a short read its whole block. The tier evicts pinned blocks for the bytes that readers hold. A read by `versionId` holds 8 MiB of a shared budget while its client does not read.

**Not fixed.** A reviewer's prototype copied short reads, forwarded uploads through 16 KiB and closed idle connections while the memory was full. It kept the first four cases within about 257 MiB, with every pin. It costs a copy for each short read, and there was no time to measure that.
