# An overloaded worker of under 192 MiB exceeds its memory limit (open)

**Found by** the overload benchmark.

**How it shows.** One worker is offered 20,000 cold stats a second, with a timeout of 1 s, on three cores that it shares with that load.

**Cause.** Three costs do not shrink with `--memory-limit`: 28 MiB of the executable, at least 2,048 calls in progress of about 32 KiB each, and 32 MiB of room for garbage.

**Failed attempts.** Each figure is one run's peak resident memory in MiB, after 12 to 15 s or, with a star, 40 s. The first is the memory at the end.

| Build | Limit of 64 MiB | 128 MiB | 192 MiB | 256 MiB |
|---|---|---|---|---|
| Unchanged | 105 | 158 | 204* | 245* |
| Calls in proportion to the limit: 512 and 1,024 | 105 | 150 | | |
| Also the executable counted in full, and under half as much metadata | 102* | 145* | | |

The second attempt still misses the manual's 10%. It would refuse bursts that such workers now serve, and cache fewer paths in every load, so it was dropped.
Less room for garbage [had cost most of the throughput](../admission.md#small-workers).

**Rejected.** A refusal of such limits at start. The default is half of the machine, so a container of 256 MiB, which holds these peaks, would no longer start.
A worker with a limit under 256 MiB logs a warning at start instead.

**Test.** `TestKnownIssueOverloadedSmallWorkerExceedsMemoryLimit`, with `-cluster-cores`.
