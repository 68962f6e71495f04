# Runs on one machine

These are the runs behind [performance.md](../docs/performance.md), newest first. Each cell gives seeds 701, 702 and 703 in order.
No answer was wrong. The machines were fresh virtual machines with 32 AMD EPYC vCPUs (Linux 6.18, BBR).
Every scenario had a new emulator and cluster, with three workers of 2 GiB and no disk tier unless stated. To save time,
independent clusters ran at once under `taskset`.

## Overload after the reviews of admission

Each run had 16 cores, beside audits or unit tests on the others. None had a wrong answer or a ring change.

| Scenario | `d1bdc18` | `1b4b8d6` |
|---|---|---|
| `saturated-store`, s to the full rate | 7, 6, 8 | 7, 7, 6 |
| `scarce-budget`, ingest | 0.79, 0.91, 0.91 | 0.94, 1.00, 0.74 |
| `scarce-budget`, limit-350 | 0.94, 0.92, 0.91 | 1.03, 0.97, 0.89 |
| `sync-storm`, p99 in ms; no error | 2.3, 3.3, **12.9** | 5.4, 6.1, **10.05** |
| `listing-pressure`, p99 alone in ms; 1.1 LISTs per page | 0.55, 1.17, 8.58 | 0.67, 0.70, 0.56 |
| Beside the listings | 0.74, **2.74**, 3.74 | **2.66**, 1.31, 0.77 |
| `noisy-neighbor`, ratio of p50 | 1.00, 1.11, 1.09 | 1.02, 1.02, 1.04 |
| `shared-limit`, errors | **5**, 0, 0 | 0, 0, 0 |
| `overload`, draws passed and lowest useful share | 32 of 32, 0.83 (901 to 903, 907, 911 to 914) | 12 of 12, 0.87 (907, 914, 921) |

At `e8f7569`, only the suite was repeated: seeds 907, 914 and 922 passed 12 of 12, with at least 0.92. Two saturated draws ran on `e85f552` and `d1bdc18` at once:
913 had 0.92 and 0.90, and 914 had 0.84 and 0.82. The misses of `sync-storm` were not profiled. Its event loop is 75% busy, so load on the machine's other cores is the likely cause.

One more pair of profiles of the default mix had 13.2 s at `d1bdc18` against 11.9 s at `39ab335` (9,063 and 10,742 operations per CPU-second). Socket writes differed by only 0.15 s this time.
Receiving peer messages took 0.59 against 0.20 s.

## At `759be9e`

### The default mix, alternating

`ringcache bench --duration 60s --protocol P`, with the default seed and no errors. Six groups of five cores each ran the three commits in a
different order. So the cells are by time, and each position compares simultaneous runs. The machine's noise changed more between the times than the code did.

| Commit | Requests per 1,000 | p99, ms | Per CPU-second |
|---|---|---|---|
| `759be9e`, native | 5.20, 5.19, 5.19 | 1.28, 3.44, 2.29 | 11846, 9178, 10881 |
| `39ab335` | 4.66, 4.96, 5.06 | 1.26, 3.39, 2.18 | 14340, 9903, 12416 |
| `0b24ad6` | 4.91, 6.43, 7.85 | 1.40, 3.54, 2.78 | 8711, 7071, 7815 |
| `759be9e`, S3 | 6.31, 6.22, 6.16 | 1.84, 3.90, 2.53 | 5083, 4393, 5148 |
| `39ab335` | 5.48, 5.89, 5.83 | 1.82, 4.08, 2.85 | 5732, 4532, 5499 |
| `0b24ad6` | 8.92, 5.80, 6.90 | 2.24, 4.13, 2.50 | 4462, 3691, 4100 |

An earlier series at `505468b` ran beside the audit, the simulator and the overload suite. Natively it had 5.20 to 5.56 requests, a p99 of 3.8, 2.4 and **8.2** ms,
and 8,576 to 10,533 per CPU-second. `39ab335` had 4.85 to 4.89, 2.1 to 3.9 ms and 10,058 to 12,098, and `0b24ad6` 4.84 to 8.59, 3.1 to 4.7 ms and 7,198 to 7,536.
Over S3, the p99s were 5.1, 3.0 and **9.3** ms, against 2.1 to 5.0 and 3.3 to 5.9.

Two profiles of each side, of 45 s of one worker, have the same shape: 12.8 s at `505468b` against 11.4 s at `39ab335`. Half of the difference is in the
system calls that write the responses (4.8 against 4.1 s), and a fifth in futex calls. Protocol events take 0.6 s on both sides. A write on loopback includes
waking the generator, which also differs between the commits. That was not separated.

### Overload

Two groups of scenarios ran at once, with the flags of docs/overload.md and otherwise 4 GiB per worker. No run had a wrong answer or a ring change, and only
the suite's excess and capacity phases had errors. The series at `c3c2282` ran beside the audit, on fewer cores.

| Scenario | `759be9e`, 16 cores | `c3c2282`, 10 cores |
|---|---|---|
| `saturated-store`, s to the full rate | 6, 6, 6 | 8, 7, 6 |
| `scarce-budget`, ingest | 0.84, 0.78, 0.89 | 0.72, **0.69**, 0.77 |
| `scarce-budget`, limit-350 | 1.13, 0.98, 0.94 | 0.94, 0.99, 0.92 |
| `sync-storm`, p99 in ms | 7.4, 4.7, 4.5 | 5.7, 4.6, 8.4 |
| `listing-pressure`, LISTs per page | 1.11 each | 1.11 each |
| Its p99 alone, ms | 1.06, 0.57, 0.72 | 1.38, 1.17, 1.00 |
| Beside the listings | **2.51, 1.71, 2.29** | 0.92, 1.64, **2.90** |
| `noisy-neighbor`, ratio of p50 | 0.98, 1.08, 1.02 | 1.04, 1.02, 1.06 |
| `shared-limit` | No error | No error |
| `overload`, lowest useful share of seeds 901, 902 and 903 | 0.96, 0.93, 0.95 | **0.77**, 0.96, **0.55** |

The ingest's ratio is limited by the generator, which also sends the 3,000 PUTs a second: the workers use 1.4 cores, and the rate is at its plateau after 18 s.
[admission.md](admission.md) explains the suite's misses, and [listing-pacing.md](listing-pacing.md) the listings' p99.

## At `c3c2282`

### The default mix, alternating

`ringcache bench --duration 60s --protocol P`. The older commit and `c3c2282` alternated, each with its own generator and emulator.
The native and S3 clusters ran at once, on five cores each. No errors.

| Commit | Requests per 1,000 | First reads and writes aside | LISTs (floor 408) | p99, ms | Per CPU-second |
|---|---|---|---|---|---|
| `c3c2282`, native | 5.26, 5.32, 5.51 | 2.56, 2.47, 2.68 | 636, 591, 647 | **2.40**, 0.89, 1.04 | 9998, 10464, 10758 |
| `39ab335` | 4.64, 5.09, 5.11 | 1.92, 2.18, 2.25 | 525, 596, 620 | 0.94, 0.86, 0.92 | 12205, 11873, 12142 |
| `c3c2282`, S3 | 6.19, 6.48, 6.49 | 3.48, 3.60, 3.64 | 641, 632, 641 | **3.07**, 1.43, 1.53 | 4229, 4366, 4493 |
| `39ab335` | 5.73, 6.07, 5.93 | 3.00, 3.16, 3.11 | 515, 557, 560 | 1.34, 1.25, 1.22 | 4675, 4973, 4874 |

Run by run, `c3c2282` has 82, 88 and 89% of the operations per CPU-second of `39ab335` natively, and 90, 88 and 92% over S3.
The three targets that `5bf02db` missed (below) are still missed. The extra CPU time was not profiled.

Two things differed between the sides. `compare` ran on 12 other cores, natively and with nginx beside `39ab335`, and over S3 and
with Varnish beside `c3c2282`. And the vCPUs waited 45, 1 and 52 s in all for the host's CPUs in the runs of `c3c2282`, against
4, 1 and 1 s. The second pair of runs had no such difference, and 88% on both protocols.

### Closed loop against nginx and Varnish

The `compare` command of performance.md with `--rounds 1`, as `--servers native,nginx` and then `--servers s3,varnish`, three times,
on 12 cores of the same machine. The store limits the peers' rate.

| Server | Operations/s | Per CPU-second | Requests per 1,000 | p99, ms | Errors |
|---|---|---|---|---|---|
| Native | 259422, 283013, 279565 | 68848, 74688, 73569 | 0.12, 0.10, 0.09 | 12.7, 11.4, 11.7 | 0 |
| S3 | 91613, 100006, 90143 | 24287, 26399, 23860 | 0.33, 0.31, 0.36 | 20.7, 18.3, 20.9 | 0 |
| nginx 1.22.1 | 4404, 4399, 4399 | 4001, 4052, 4073 | 1850, 1850, 1856 | 24.1, 22.7, 23.2 | 428, 413, 389 |
| Varnish 7.1.1 | 4402, 4393, 4400 | 1575, 1594, 1735 | 1827, 1826, 1830 | 75.8, 58.1, 58.4 | 492, 424, 515 |

The native rates at `5bf02db`, `28c7218` and `c3c2282` come from three machines, so their differences do not measure the code.

## At `28c7218`

One machine ran `compare` and the native patterns. Another ran `refresh`, `start` and the patterns over S3. ringcache had no errors.

### Comparison with nginx and Varnish

The `compare` command of performance.md with `--rounds 1`, three times, on 12 cores. The first run was the slowest: its vCPUs
waited 64 s in all for the host's CPUs, against 5 to 7 s in the others.

| Server | Operations/s | Per CPU-second | Requests per 1,000 | p99, ms | Errors |
|---|---|---|---|---|---|
| Native | 212777, 249550, 258701 | 56123, 66052, 67023 | 0.14, 0.13, 0.12 | 15.8, 13.0, 12.6 | 0 |
| S3 | 86484, 92426, 91219 | 23076, 24380, 24102 | 0.37, 0.36, 0.37 | 20.5, 18.9, 19.3 | 0 |
| nginx 1.22.1 | 4395, 4398, 4401 | 4179, 4137, 4205 | 1858, 1848, 1854 | 23.9, 22.4, 23.4 | 462, 469, 419 |
| Varnish 7.1.1 | 4402, 4400, 4392 | 1672, 1622, 1669 | 1829, 1820, 1829 | 64.5, 69.6, 66.6 | 451, 477, 480 |

### Every access pattern

Each pattern had four cores for its cluster, emulator and generator. `start` had eight, and over S3 `imports` and both phases of
`density` shared eight. Each phase of `density` had its own cluster. p99 is `small_p99_ms`, or that of listings where a pattern has
no stats. It includes lookups of missing files, so for `probes` and `imports` it is not comparable with the table at `0a305ba`.

| Pattern | Native floor | Native requests per 1,000 | p99, ms | S3 requests per 1,000 | p99, ms |
|---|---|---|---|---|---|
| `directories` | 9.4, 9.6, 9.6 | 11.3, 12.3, 11.2 | 3.3, 2.2, 1.9 | 13.3, 14.1, 14.0 | 2.2, 2.5, 2.8 |
| `globs` | 23.3, 23.8, 23.6 | 30.8, 31.2, 31.4 | 3.4, 2.1, 1.5 | 35.5, 36.8, 37.5 | 4.0, 2.7, 2.7 |
| `probes` | 3.5, 3.7, 3.6 | 14.6, 14.9, 14.6 | 22 in each | 24.3, 24.8, 24.6 | 26 in each |
| `walk`, cold | 9.6 in each | 14.8 in each | 0.7, 0.6, 0.6 | 14.8 in each | 0.8, 0.7, 0.9 |
| `walk`, warm | 0.3 in each | 0.8 in each | 0.6 in each | 0.8 in each | 0.8, 0.6, 0.9 |
| `replace`, write-through | 3.8, 4.4, 4.0 | 3.74, 4.34, 3.92 | 0.6 in each | 5.12, 5.83, 5.28 | 1.1, 2.3, 1.4 |
| `new-object`, write-through | 10.3, 10.0, 10.3 | 10.3, 10.0, 10.3 | 28, 27, 78 | 10.5, 10.0, 10.3 | 27, 67, 26 |
| `new-object`, direct | 10.4, 10.1, 10.4 | 10.4, 10.1, 10.3 | 33, 28, 31 | 10.3, 10.0, 10.4 | 30, 58, 27 |
| `sliding-window` | 5.0, 5.3, 5.1 | 6.0, 13.1, 15.1 | 0.7, 1.0, 17 | 185, 187, 186 | 34, 35, 35 |
| `log-tail` | 8.4, 9.1, 8.7 | 15.7, 17.1, 16.2 | 2.2, 0.7, 0.7 | 15.5, 17.0, 16.5 | 1.7, 1.4, 1.2 |
| `ranks` | 12.9, 13.4, 13.1 | 36.4, 36.5, 28.7 | 20, 21, 1.8 | 999 in each | 97, 91, 90 |
| `imports` | 97, 98, 97 | 511, 516, 513 | 40, 39, 39 | 514, 517, 513 | 40 in each |
| `scan`, forward-1 | 1.0 in each | 17.5, 18.1, 17.1 | 18, 20, 18 | 1000 in each | 89, 86, 101 |
| reverse-1 | 1.0 in each | 28.8, 31.5, 18.0 | 23, 24, 17 | | |
| `density`, 3 | 240, 237, 239 | 982, 989, 987 | 76, 50, 55 | 997 in each | 55, 70, 63 |
| 10 | 92, 92, 91 | 118, 113, 109 | 2.0, 1.0, 1.4 | | |
| 100 | 9.9, 10.0, 10.0 | 10.2, 10.3, 10.2 | 0.4, 0.4, 0.5 | 759, 773, 763 | 45, 46, 45 |
| `start`, cold | 15 in each | 94.6, 87.6, 87.8 | 2440, 2040, 2050 | | |
| `start`, resumed | 9.9 in each | 89.2, 85.5, 86.0 | 2020, 1670, 1840 | | |

- `start` reached 90% after 4, 3 and 3 s from cold, and after 3 s when resumed. p99 was under 5 ms after 6, 5 and 5 s, and 5, 5 and 4 s.
- A cold `walk` took 1.52, 1.50 and 1.57 s natively, and 1.77, 1.74 and 1.80 s over S3.
- The native price of `density` over no cache was 1.07, 1.05 and 1.05 at 3; 1.46, 1.41 and 1.36 at 10; and 0.13 at 100.
- The floor is an estimate, and `replace` is up to 1.5% below it.
- The medians of `ranks` natively (36, from 31) and `globs` over S3 (37, from 35) are worse than at `0a305ba`, which ran on other machines.

### `refresh`

Natively, with workers of 6 GiB on 12 cores. The CPU time is at the target of 0.5 core, with one run above it.
p99 is worse than the 4.0 to 4.9 ms at `f3871e1`, on another machine. The cause was not investigated.

| Cores per worker | p99, ms | Peak resident MiB | Requests per 1,000 (floor 43) | LISTs (floor 41,600) | Table bytes per entry |
|---|---|---|---|---|---|
| 0.493, 0.504, 0.497 | 5.2, 5.3, 5.4 | 3319, 3264, 3309 | 54.2, 55.4, 55.2 | 47253, 50262, 49962 | 130 in each |

## Earlier: `0a305ba` to `5bf02db`

Compared versions ran side by side and did not alternate. Except for the overload scenarios, the runs above replace these figures.

### The default mix

`ringcache bench mix --duration 60s --protocol P`, five cores for each cluster and its generator, rotated between runs. No errors.
`0b24ad6` ran with its own generator and emulator, and `39ab335` with the new ones.

| Commit | Requests per 1,000 | First reads and writes aside | LISTs (floor 408) | p99, ms | Per CPU-second |
|---|---|---|---|---|---|
| `5bf02db`, native | 4.95, 5.56, 5.44 | 2.24, 2.67, 2.64 | 526, 639, 637 | 1.60, 1.02, 1.09 | 9757, 10767, 10185 |
| `39ab335` | 4.84, 4.88, 4.86 | 2.08, 1.96, 1.97 | 556, 526, 538 | 1.46, 0.95, 1.08 | 10745, 12087, 10402 |
| `0b24ad6` | 5.66, 8.95, 7.21 | 2.95, 6.06, 4.37 | | 1.82, 1.87, 1.98 | 6990, 7368, 7193 |
| `5bf02db`, S3 | 5.58, 6.10, 6.26 | 2.86, 3.20, 3.42 | 427, 510, 595 | 1.93, 1.38, 1.74 | 4034, 4545, 4086 |
| `39ab335` | 5.75, 5.77, 5.79 | 3.03, 2.89, 2.98 | 554, 511, 521 | 1.79, 1.27, 1.50 | 4293, 4838, 4300 |
| `0b24ad6` | 6.80, 8.10, 7.41 | 4.08, 5.19, 4.58 | | 2.46, 2.22, 2.35 | 3342, 3516, 3395 |
| `0a305ba`, native, six cores beside the patterns | 5.31, 5.51, 5.52 | 2.61, 2.66, 2.69 | 635, 635, 637 | 1.57, 1.01, 1.42 | 10531, 11374, 10946 |
| `39ab335`, the same | 4.95, 5.11, 5.08 | 2.22, 2.15, 2.25 | 619, 582, 634 | 1.20, 1.08, 0.89 | 11548, 11326, 11821 |

Three targets are missed: 95% of the rate per CPU-second of `39ab335`, 1.8 requests with first reads and writes aside,
and 1.25 times the floor of LISTs. The extra CPU time was not profiled.

### nginx and Varnish

The `compare` command of performance.md at `5bf02db`, with `--rounds 1` and one server for each process, on 12 cores.

| Server | Operations/s | Per CPU-second | Requests per 1,000 | p99, ms |
|---|---|---|---|---|
| Native | 228099, 250363, 227803 | 61526, 66859, 60227 | 0.13, 0.11, 0.14 | 14.1, 12.7, 14.5 |
| S3 | 79302, 87064, 84850 | 21147, 23346, 22653 | 0.48, 0.41, 0.42 | 23.0, 21.5, 21.4 |
| nginx 1.22.1 | 4402, 4393, 4391 | 3633, 4115, 3631 | 1852, 1853, 1849 | 23.0, 22.3, 23.9 |
| Varnish 7.1.1 | 4404, 4395, 4388 | 1508, 1631, 1430 | 1826, 1827, 1773 | 90, 68, 197 |

nginx and Varnish were not installed on the first machine, so they ran minutes later on another of the same type, with the same
flags and seeds. The store limits their rate. Each of their runs had 409 to 457 errors. Earlier comparisons used a million files,
and this one 300,000, which lowers ringcache's refreshes in proportion.

### Access patterns

At `0a305ba`. `directories`, `first-keys`, `replace`, `walk` and `new-object` had four cores each, and `start` had eight.
The others shared 16 cores natively, and 12 overloaded ones over S3, which inflates their p99. p99 is that of the first
of stats, small reads and listings that the pattern has.

| Pattern | Native requests per 1,000 | p99, ms | S3 requests per 1,000 | p99, ms |
|---|---|---|---|---|
| `directories` | 10.7, 12.0, 11.8 | 1.9, 2.2, 2.0 | 13.2, 14.1, 14.5 | 3.4, 3.6, 3.3 |
| `globs` | 29.4, 31.1, 31.8 | 4.6, 3.2, 2.8 | 35.2, 35.2, 35.3 | 19, 16, 17 |
| `probes` | 14.8, 15.3, 14.7 | 2.6, 1.8, 1.7 | 24.2, 24.7, 24.5 | 31, 30, 29 |
| `walk`, cold | 14.8 in each | 0.7 in each | 14.8 in each | 0.9, 0.9, 0.8 |
| `replace`, write-through | 4.66, 5.43, 5.56 | 1.4, 0.8, 0.9 | 5.26, 6.07, 5.88 | 2.5, 3.2, 1.7 |
| `replace`, direct | 4.22, 4.15, 3.85 | 0.7, 0.7, 0.6 | 3.62, 4.21, 4.56 | 1.2 in each |
| `new-object`, write-through | 10.3, 9.9, 10.3 | 28, 29, 120 | 10.5, 10.3, 10.3 | 28, 28, 83 |
| `new-object`, direct | 10.4, 10.1, 10.4 | 26, 27, 36 | 10.4, 10.1, 10.4 | 30, 27, 33 |
| `sliding-window` | 21.2, 6.2, 24.7 | 22, 1.8, 23 | 185, 186, 185 | 43, 41, 42 |
| `log-tail` | 25.7, 26.3, 20.7 | 4.6, 2.1, 2.1 | 26.3, 18.2, 26.5 | 15, 13, 14 |
| `ranks` | 28.1, 31.0, 43.7 | 4.6, 18, 24 | 999 in each | 156, 146, 143 |
| `imports` | 511, 516, 512 | 2.5, 1.7, 1.6 | 512, 517, 513 | 17, 14, 15 |
| `scan`, forward-1 | 54.6, 20.5, 37.2 | 481, 45, 93 | 1000 in each | 79, 78, 79 |
| forward-3 | 28.2, 25.3, 23.8 | 33, 23, 23 | | |
| forward-8 | 31.7, 29.8, 28.8 | 24, 21, 21 | | |
| forward-20 | 39.2, 42.9, 39.4 | 20, 21, 20 | | |
| reverse-1 | 128, 39.8, 29.0 | 469, 95, 63 | | |
| reverse-3 | 27.9, 24.2, 23.7 | 37, 22, 23 | | |
| reverse-8 | 32.8, 30.1, 30.0 | 29, 21, 22 | 1000 in each | 72, 80, 70 |
| reverse-20 | 39.8, 40.6, 39.9 | 20, 21, 21 | | |
| `density`, 1 | 999, 1000, 999 | 61, 56, 66 | | |
| 3 | 989, 988, 988 | 54, 70, 73 | 997 in each | 69, 68, 76 |
| 10 | 119, 107, 114 | 1.4, 1.3, 1.3 | | |
| 30 | 34.1, 34.6, 35.1 | 1.2 in each | | |
| 100 | 10.3, 10.2, 10.2 | 1.3, 1.2, 1.2 | 774, 766, 763 | 53, 49, 53 |
| `start`, cold | 98.6, 90.9, 87.0 | 2507, 1999, 1917 | | |
| `start`, resumed | 83.9, 88.2, 87.7 | 1794, 1966, 1884 | | |

- `start` reached 90% after 4, 3 and 3 s from cold, and after 3 s when resumed. p99 was under 5 ms after 20, 5 and 4 s, and 4, 5 and 4 s.
- A cold `walk` took 37 LISTs, and 1.6 s natively or 1.9 s over S3, in each run.
- `first-keys` took 1.11, 1.12 and 1.14 times the store's p50 natively, and 1.16, 1.18 and 1.16 over S3.
- The native price of `density` over no cache was 1.04 to 1.05 at 1 and 3; 1.49, 1.34 and 1.41 at 10; 0.43 to 0.44 at 30; and 0.13 at 100.
- Over S3, each run of `directories`, `globs`, `probes`, `ranks` and `sliding-window` had 3 to 12 errors. In a reproduction they were
  writes refused with `ObjectChanged` ([outdated-reads](outdated-reads.md)). Since `3e7f9a1` the generator rereads the object and repeats
  a refused delete. These patterns were not run again.

### Overload, refreshes and a crash

At `f3871e1`, natively, with the clusters of [the overload scenarios](../docs/development/benchmarks.md#overload). Only the crash changed the ring.

| Scenario | Cores | Runs |
|---|---|---|
| `saturated-store` | 14 | Full rate after 9, 7, 6 s; no error |
| `scarce-budget`, ingest | 6 | 0.72, **0.59, 0.40** of the unconstrained 556, 544, 871 thousand a second |
| `scarce-budget`, limit-350 | 6 | 1.03, 0.85, 1.14 |
| `sync-storm` | 12 | p99 4.5, 4.2, 4.9 ms; no error |
| `listing-pressure` | 12 | 1.28, 1.29, 1.28 LISTs per page; p99 from 0.5 to **15.2, 16.1, 15.9** ms |
| `noisy-neighbor` | 4 | p50 ratio 1.17, 1.14, 1.14 |
| `shared-limit` | 4 | No error; p99 6.0, 6.1, 4.9 s |
| `overload`, throttled | 4 | Useful share (load factor, client timeout): **0.19** (10, 2 s), 1.06 (7, 5 s), 1.04 (9, 2 s) |
| saturated | 4 | 0.88 (8, 5 s), 0.87 (7, 5 s), **0.13** (10, 2 s) |
| slow | 4 | 0.98 (3, 5 s), 1.01 (10, 2 s), 0.99 (6, 5 s) |
| few-connections | 4 | 0.83 (7, 5 s), 0.97 (3, 2 s), 0.82 (3, none) |
| `refresh`, workers of 6 GiB | 12 | 0.61, 0.54, 0.57 core; p99 4.9, 4.0, 4.4 ms; peak 3242, 3409, 3237 MiB resident; 130 table bytes per entry; 1.33, 1.30, 1.33 times the floor of LISTs |
| `worker-death --files 1000000 --rate 10000 --duration 15s`, 10 workers | 6 | Slowest read 1.14, 0.92, 0.88 s; none throttled; **1**, 0, 0 errors |

All twelve draws of `overload` recovered, to at most 1.08 times the normal p90. Neither the cause of the two low shares, which may be
the four cores, nor the kind of the crash's error is established. The script's 190 s timeout ended two runs of `refresh` after their last report.
