# What the fixes cost the default mix

`ringcache bench --duration 60s` on `ringcache up --memory-limit 2GiB --disk-limit 0`. The commits alternated, on a machine with 32 AMD EPYC vCPUs that
ran nothing else of ours. The native and the S3 cluster ran at the same time, on eight cores each. No run had an error or a wrong answer.
`d52ba5f` has most of the fixes, but not the last ones of listings, markers, the mount and the clients.

| Run | Commit | Wait for the host's CPUs, s | Native: requests per 1,000 | p99, ms | Operations per CPU-second | S3: requests per 1,000 | p99, ms | Operations per CPU-second |
|---|---|---|---|---|---|---|---|---|
| 1 | `64f86ac` | 111 | 4.79 | 5.50 | 8,094 | 5.82 | 6.72 | 3,365 |
| 1 | `d52ba5f` | 350 | 5.39 | 2.88 | 8,568 | 6.55 | 3.49 | 3,042 |
| 2 | `64f86ac` | 0 | 4.62 | 0.78 | 11,055 | 5.71 | 1.15 | 4,493 |
| 2 | `d52ba5f` | 0 | 4.97 | 0.80 | 10,621 | 6.17 | 1.16 | 3,807 |
| 3 | `64f86ac` | 96 | 4.43 | 5.18 | 8,527 | 5.44 | 6.56 | 3,556 |
| 3 | `d52ba5f` | 69 | 5.02 | 1.09 | 10,013 | 6.68 | 1.54 | 3,288 |

The medians of store requests rose by 9% natively and 15% over S3. Only the second pair was undisturbed by the host: in it, p99 is unchanged, and
operations per CPU-second fell by 4% natively and 15% over S3.

## With the later fixes

The same method, at `cf4dd5b`, which lacks only a few small fixes of the guard, the mount and uploads. No run had an error or a wrong answer.

| Run | Commit | Wait for the host's CPUs, s | Native: requests per 1,000 | p99, ms | Operations per CPU-second | S3: requests per 1,000 | p99, ms | Operations per CPU-second |
|---|---|---|---|---|---|---|---|---|
| 1 | `64f86ac` | 0 | 5.16 | 0.87 | 11,443 | 5.91 | 1.20 | 4,303 |
| 1 | `cf4dd5b` | 62 | 5.45 | 3.47 | 8,681 | 6.83 | 4.74 | 2,989 |
| 2 | `64f86ac` | 64 | 4.64 | 4.58 | 8,769 | 5.74 | 5.50 | 3,546 |
| 2 | `cf4dd5b` | 0 | 5.44 | 0.88 | 11,227 | 6.79 | 1.23 | 3,775 |
| 3 | `64f86ac` | 76 | 4.66 | 16.64 | 10,543 | 5.93 | 26.62 | 4,050 |
| 3 | `cf4dd5b` | 763 | 4.94 | 17.92 | 5,624 | 6.19 | 19.45 | 2,490 |

The medians of store requests are 17% higher natively and 15% over S3. No pair was undisturbed. The two undisturbed runs have equal p99s, and differ by 2% natively and 12% over S3
in operations per CPU-second.

## With the last fixes

The same method, at `cfb4837`. Later commits change only Python's local caches and a stopping worker's wait. No run had an error or a wrong answer.
An earlier series of three pairs also exited with 0, but its summaries were not kept.

| Run | Commit | Wait for the host's CPUs, s | Native: requests per 1,000 | p99, ms | Operations per CPU-second | S3: requests per 1,000 | p99, ms | Operations per CPU-second |
|---|---|---|---|---|---|---|---|---|
| 1 | `64f86ac` | 1 | 5.22 | 0.91 | 10,459 | 6.08 | 1.19 | 4,309 |
| 1 | `cfb4837` | 0 | 5.39 | 0.90 | 10,174 | 6.45 | 1.24 | 3,653 |
| 2 | `64f86ac` | 1 | 4.52 | 0.86 | 10,151 | 5.53 | 1.25 | 4,212 |
| 2 | `cfb4837` | 1 | 5.40 | 0.84 | 10,243 | 6.57 | 1.26 | 3,518 |
| 3 | `64f86ac` | 481 | 4.76 | 10.11 | 7,614 | 5.72 | 12.61 | 3,173 |
| 3 | `cfb4837` | 27 | 5.40 | 0.83 | 10,181 | 6.50 | 1.29 | 3,666 |

The medians of store requests are 13% higher natively and 14% over S3. In the first two pairs, operations per CPU-second are 1% and 16% lower.
