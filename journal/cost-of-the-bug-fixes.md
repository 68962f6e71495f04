# What the bug fixes after 0.2.0 cost

At `113ee11b`, the default mix **over S3 takes 30% more store requests** than at `f47cf784` (0.2.0), and p99 of its listings and large reads rises from a hit's latency to a store request's.
Write-throughs are slower on both protocols. CPU time and p99 of small hits are within the noise. No run had an error, a wrong answer, an unsent operation or a ring change.

## Method

The commits alternated three times on 32 idle cores (AMD EPYC, virtual, Linux 6.18), each with its own generator and emulator. Each run started two new clusters at once:

```sh
go build -trimpath -o ringcache ./cmd/ringcache
# CORES, PORT and PROTOCOL are 0-15, 10000 and native, or 16-31, 10500 and s3.
taskset -c $CORES ./ringcache up --data-dir $DIRECTORY --base-port $PORT &
source $DIRECTORY/cluster.env    # once the cluster is up
taskset -c $CORES ./ringcache bench --protocol $PROTOCOL --json
```

All settings were the defaults, the seed too, so a run measured 478,000 operations in 95 s. The vCPUs waited 8, 21 and 3 s for the host in the runs of `f47cf784`, and 12, 8 and 11 s in the others.
Each cluster had 16 cores, so the figures are not comparable with those from five cores. A cell lists all runs in order, and latencies are in ms.

## Results

| | Native, `f47cf784` | `113ee11b` | S3, `f47cf784` | `113ee11b` |
|---|---|---|---|---|
| Store requests per 1,000 operations | 5.11, 5.11, 5.43 | 5.19, 5.24, 5.28 | 6.36, 6.40, 6.38 | **8.12, 8.29, 8.30** |
| Operations per worker CPU-second | 11066, 9979, 10835 | 10504, 10859, 10735 | 3425, 3245, 3259 | 3316, 3287, 3408 |
| p99 of stats and small cached reads | 0.88, 0.96, 0.93 | 0.94, 0.88, 0.86 | 1.34, 1.40, 1.36 | 1.40, 1.43, 1.35 |
| p99 of large cached reads | 3.1, 3.3, 4.3 | 3.2, 3.2, 3.1 | 4.7, 5.6, 5.2 | **28.7, 30.5, 29.7** |
| p99 of listings | 1.8, 2.0, 1.6 | 1.9, 1.6, 1.8 | 2.4, 2.7, 2.5 | **20.4, 21.9, 21.2** |
| p50 of write-throughs | 40, 42, 42 | **47, 48, 49** | 46, 45, 46 | **61, 61, 60** |
| p99 of write-throughs | 70, 66, 74 | 72, 118, 160 | 116, 140, 137 | 113, 188, 118 |
| p99 of direct writes | 76, 80, 95 | 93, 81, 93 | 78, 81, 79 | 84, 83, 90 |
| GETs | 360, 353, 373 | 329, 355, 376 | 345, 369, 366 | **1122, 1183, 1209** |
| HEADs | 342, 358, 398 | 410, 413, 406 | 949, 944, 945 | 1015, 1033, 1017 |
| LISTs | 847, 837, 929 | 848, 842, 849 | 853, 849, 843 | 848, 849, 846 |
| Requests to the control location | 327, 325, 323 | 349, 352, 349 | 329, 327, 326 | 358, 360, 356 |

A run has about 190 write-throughs, so their p99 rests on two requests. Their higher p50 is [a HEAD before each overwrite](overwrite-latency.md).

## The cause of the additional GETs

The generator sends `If-Match: *` with its S3 ranges, as the manual advises for independent ones, and some of its ranges are of deleted files.
Since [`If-Match` asks the store before a 404](bugs/if-match-got-a-cached-absence.md), each such read syncs its path and then reaches the store. `ReadConditions.IsContradictedBy` does so for `*` too, which names no version.

I compared builds in short runs over S3, four at once on four cores of a busy machine: `--files 2000 --rate 1000 --ramp 5s --duration 35s`, with `--memory-limit 1GiB --disk-limit 0`.

| Build | GETs | Native `Sync` calls | `page_resolved` events |
|---|---|---|---|
| `f47cf784` | 41 | 0 | 2 |
| `172b9847`, just before that fix | 59 | 0 | 32 |
| `9c0e89e7`, four commits after it | 112 | 35 | 99 |
| `113ee11b`, twice | 123, 122 | 42, 41 | 117, 118 |
| `113ee11b` without the clause for 404, twice | 61, 57 | 0, 0 | 45, 32 |
| `2d50be3e` | 85 | 12 | 64 |

My first suspect was the stricter guard of ranges, but the commit before it already had 104 GETs.
The short runs do not explain the listings: their p99 was 24 to 28 ms in every build, 0.2.0 included. The syncs probably cause that too, since they raise `page_resolved`.
I did not run the full mix without the clause, or try exempting only `*`.

## Afterwards

`If-Match: *` is now exempt, since it names no version that an absence could contradict. `TestOnlyANamedVersionIsContradictedByAbsence` failed without that. One run of the full mix over S3 then took 6.45 store requests per 1,000, with a p99 of 3.3 ms for listings and 5.6 ms for large reads, and no error or wrong answer. It ran alone, on eight shared cores.
