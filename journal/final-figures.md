# The figures of 0.2.0, and each goal's outcome

Each series ran on a fresh virtual machine with 32 AMD EPYC vCPUs (Linux 6.18, BBR, one virtual disk), and alternated two commits three times. A cell lists the runs in order.
The host had other tenants, so each series gives the seconds for which the vCPUs waited for it. Over about 200 s, a run is visibly slow. No run was dropped.
Only the series at `ce83fa75` have the final product code, apart from later fixes of single bugs. The new builds gave no wrong answer.

## Goals for ring changes and the cost of an operation

A goal is met if the median meets it. The runs are those of [72 workers](#faults-on-72-workers), unless a row names others.

| Measure | Goal | Figure | Outcome |
|---|---|---|---|
| A zone killed: seconds under 95%; slowest request | 4; 3 s | 3 (15 in one run); 4.7 s | Met; **missed** |
| A tenth killed: worst five seconds; slowest request | 95%; 1.5 s | 100% (83 in one run); 2.5 s | Met; **missed** |
| The zone rejoins | 95%; 0.5 s | 99% (79 in one run); 1.4 s | Met; **missed** |
| A rolling restart | 99%; 0.5 s | 100%; 1.05 s | Met; **missed** |
| One worker nearly stopped | 95%; 0.5 s | 100%; 0.44 s (1.3 in one run) | Met |
| Cold start: seconds under 95% | 8 | 11 | **Missed** |
| Worker CPU time per operation | 55 µs | 98 | **Missed** |
| Steady p99 | 5 ms | 15 | **Missed** |
| The cost does not grow with the ring | | [Earlier](cost-of-an-operation.md): 67 to 90 µs on 4 workers, and 105 to 113 on 48 | Not measured again; **missed** then |
| Resident bytes per file | 300 | The same runs: 281 to 296, and 348 to 353 | Not measured again; **missed** on 48 |
| A join frees memory; messages in the simulator at 300 and 1,000 workers | | | Not measured here |
| Busiest worker over the median, with a hot path; a hot listing | 2 | 1.56; 1.75 (2.25 in one run) | Met |
| Useful share at twice the capacity; normal within 5 s | 90% | [Earlier](admission-by-queueing.md): 86 to 97% with timeouts, 49 to 74% without | Not measured again; **missed** without timeouts |
| The same faults over S3, without a HEAD for each file after a restart or a new owner | | A rolling restart takes a third of the store requests. A crash takes as many as before | Measured; removed for restarts only |
| The mix's store requests per 1,000, natively | 5.4, as `64f86ac` | 5.41 | Equal, but not run beside `64f86ac` |

## Goals for bytes

| Measure | Goal | Figure | With TLS | Outcome |
|---|---|---|---|---|
| Training stall over e32fee3's: cold; warm | 0.5 | 0.50 to 1.14; 0.67 to 3.1 | `unet3d`: 0.65 and 0.69; about 1 | **Missed** |
| Wait for a cold model: in file order; by tensor | 0.5 | 0.56 to 0.90; 0.24 to 0.52 | By tensor: 0.31 on the mount, 0.69 natively | **Missed**; met, except in Python and natively with TLS |
| Checkpoint save; reload | 0.5 | 0.86 to 0.94; 0.24 to 0.56 | 0.94 and 1.11; 0.45 and 0.65 | **Missed**; met, except through the gateway and natively with TLS |
| Bytes read from other zones | Under 5% | At most 1% | 0% | Met |
| Disk tier, GB per worker CPU-second | 2.1 | 1.28 | 0.80 | **Missed** |
| Its share of fio's rate | 90% | 2.1 GB/s, with fio at 1.0 to 4.2 | 1.5 GB/s | Not decided: the disk's rate varied too much |
| Cold fill, GB per worker CPU-second | 1.5 | 0.68 | 0.50 | **Missed** |
| Cold 64 MiB shards, GB/s | 0.9 | 0.83 | 0.45 | **Missed** |
| Cold Parquet over direct: bytes; time | 1.3; 1.0 | 1.04 to 1.16; 0.85 to 1.48 | Similar | Met; **missed** in four of six cases |
| A 4 GiB write over direct: mount; Python | 80% | 51%; 84% | 78%; 68% | **Missed**; met only without TLS, and against a slow direct client |
| Store bytes for a reload | Under 5% | 0% | 0% | Met |
| Mount, 8 KiB reads, GB/s; 1 MiB reads over e32fee3's | 1.8; 0.5 | 1.64; 0.82 | 1.72; 0.80 | **Missed**; met |
| Mount, 100 KB files: cached per second; store requests when cold | 20,000; 1 | 7,626; 1.01 | 6,718; 1.01 | **Missed**; met |
| Mount, creating 200 files, over sequential PUTs | 2.2 | 2.4 | 2.3 | **Missed** |
| Native, cached 100 KB files per second | 100,000 | 51,000 | 31,000 | **Missed** |
| The worst gap with TLS is fixed | | A warm native model load takes 2.8 times as long | | **Missed** |

The two rates of cached 100 KB files come from other clients than the goals did (see [below](#one-workers-bytes)). With them e32fee3 has 2,250 instead of 9,100 on the mount, and 57,000 instead of 30,000 natively.

## Training and the mix: e32fee3 / ce83fa75

The vCPUs waited 6, 233 and 49 s / 1, 390 and 11 s. The seeds were 5301 to 5303. Two runs of `bench training` and two of the mix ran at once, on separate cores and one disk.
Training had four cores for its workers, four for its clients, and three for the emulator and the coordinator, or twelve for `checkpoint`. The store alone ran only with the new build.

Stall in seconds, and in parentheses the ratio of the medians:

| Phase | Store | Native | Gateway | Mount | Python |
|---|---|---|---|---|---|
| `unet3d` cold | 0.42 0.48 0.42 | 2.27 2.11 2.02 / 1.23 2.63 0.91 (0.58) | 2.32 2.52 2.23 / 1.23 2.11 1.33 (0.57) | 2.28 2.33 2.24 / 1.15 1.85 1.03 (0.50) | 2.62 2.60 2.59 / 1.56 1.89 1.28 (0.60) |
| `unet3d` warm |  | 0.27 0.26 0.27 / 0.32 0.53 0.29 (1.19) | 0.65 0.66 0.60 / 0.58 1.09 0.62 (0.95) | 0.57 0.68 0.64 / 0.54 1.35 0.55 (0.86) | 1.19 1.39 1.13 / 0.77 1.11 0.80 (0.67) |
| `retinanet` cold | 1.57 1.73 1.87 | 2.40 2.16 2.39 / 1.91 2.95 2.13 (0.89) | 2.40 2.27 2.26 / 2.02 2.78 2.14 (0.94) | 2.56 2.79 2.75 / 2.07 2.83 2.21 (0.80) | 1.10 1.36 1.38 / 1.38 1.71 1.04 (1.01) |
| `retinanet` warm |  | 0.16 0.15 0.21 / 0.13 0.22 0.17 (1.06) | 0.37 0.50 0.43 / 0.36 0.64 0.43 (1.00) | 0.54 0.60 0.53 / 0.34 0.52 0.38 (0.70) | 0.57 0.64 0.65 / 0.76 1.12 0.69 (1.19) |
| `cosmoflow` cold | 1.57 1.56 1.79 | 1.80 2.05 1.63 / 1.56 1.80 1.72 (0.96) | 1.77 2.10 1.58 / 1.64 1.83 1.74 (0.98) | 2.12 2.17 1.71 / 2.37 2.61 2.42 (1.14) | 1.79 2.06 2.03 / 2.04 1.87 2.06 (1.00) |
| `cosmoflow` warm |  | 0.02 0.01 0.01 / 0.02 0.02 0.02 (2.00) | 0.06 0.20 0.09 / 0.28 0.40 0.12 (3.11) | 0.15 0.20 0.09 / 0.26 0.48 0.18 (1.73) | 0.29 0.49 0.32 / 0.38 0.46 0.40 (1.25) |
| `resnet50` cold | 0.65 0.85 0.68 | 1.72 1.16 1.62 / 0.83 1.43 1.01 (0.62) | 2.35 2.18 2.43 / 1.22 2.19 1.28 (0.54) | 1.74 1.49 1.96 / 0.75 1.62 0.89 (0.51) | 1.65 1.77 1.87 / 0.90 2.23 1.02 (0.58) |
| `resnet50` warm |  | 0.10 0.09 0.10 / 0.10 0.48 0.13 (1.30) | 1.12 1.10 1.22 / 1.14 1.46 1.14 (1.02) | 0.26 0.30 0.25 / 0.25 0.36 0.15 (0.96) | 0.58 0.46 0.49 / 0.38 0.62 0.43 (0.88) |
| `model` cold | 1.62 2.15 1.82 | 2.18 2.14 2.20 / 1.87 2.30 1.92 (0.88) | 2.97 3.21 3.09 / 2.18 2.96 2.52 (0.82) | 2.53 2.63 2.51 / 1.06 1.62 1.41 (0.56) | 3.52 3.72 3.51 / 2.77 3.63 3.18 (0.90) |
| `model` warm |  | 1.47 1.39 1.43 / 1.48 1.61 1.29 (1.03) | 2.87 3.14 2.98 / 2.09 2.75 2.54 (0.85) | 1.96 2.22 2.20 / 0.93 1.17 0.97 (0.44) | 3.24 2.90 3.02 / 2.77 3.44 3.25 (1.08) |
| `model-tensors` cold | 4.65 5.12 4.69 | 5.61 6.00 5.62 / 1.81 2.26 1.90 (0.34) | 5.90 6.01 5.58 / 2.42 3.12 2.68 (0.45) | 5.57 6.57 6.58 / 1.53 2.02 1.57 (0.24) | 7.13 8.30 7.25 / 3.68 4.29 3.79 (0.52) |
| `model-tensors` warm |  | 1.05 1.13 1.08 / 1.04 1.47 1.24 (1.15) | 2.80 2.76 2.24 / 1.90 2.59 2.21 (0.80) | 1.16 1.45 1.20 / 1.21 1.45 1.10 (1.01) | 4.65 5.64 4.97 / 3.25 3.77 3.07 (0.65) |
| `checkpoint` save | 0.60 0.67 0.52 | 1.18 1.81 1.37 / 1.18 1.42 1.27 (0.93) | 1.09 1.67 1.27 / 1.10 1.42 1.20 (0.94) | 1.99 3.00 2.08 / 1.73 1.90 1.79 (0.86) | 1.32 2.01 1.36 / 1.21 1.35 1.26 (0.93) |
| `checkpoint` reload | 0.55 0.67 0.67 | 1.56 1.92 1.55 / 0.33 0.42 0.37 (0.24) | 1.61 2.40 1.65 / 0.93 1.03 0.87 (0.56) | 1.45 2.42 1.66 / 0.70 0.87 0.67 (0.42) | 1.62 2.54 1.83 / 0.64 0.78 0.69 (0.38) |

**Slower than e32fee3 in all three pairs:** `cosmoflow` cold on the mount, and warm through the gateway and the mount; `unet3d` warm natively; `retinanet` warm in Python. None was profiled.
The share of bytes from other zones was 61 to 79% / at most 1% in every read phase. A reload took 100% / 0% of its bytes from the store.

| The mix, on five cores | Store requests per 1,000 | p99, ms | Operations per worker CPU-second |
|---|---|---|---|
| Native | 5.49 5.45 5.57 / 5.41 5.39 5.47 | 0.90 10.18 1.26 / 1.06 3.70 1.15 | 10701 7929 9763 / 10989 8830 10121 |
| S3 | 6.66 7.10 6.96 / 6.64 6.63 6.70 | 1.43 16.13 1.70 / 1.46 4.13 1.55 | 3821 3220 3633 / 3826 3100 3500 |

## TLS, Parquet and S3 stats: e32fee3 / ce83fa75

The vCPUs waited at most 1.2 s. The gateway, Python and the other workloads were not run with TLS.

| Stall with TLS, in seconds | Native | Mount |
|---|---|---|
| `unet3d` cold | 2.80 2.06 2.55 / 1.66 1.50 1.88 | 2.68 2.26 2.56 / 1.77 1.65 2.15 |
| `unet3d` warm | 0.52 0.48 0.49 / 0.53 0.48 0.64 | 1.12 0.82 1.27 / 0.85 1.10 1.38 |
| `model-tensors` cold | 5.79 5.98 6.45 / 3.72 4.12 4.35 | 5.75 6.58 6.44 / 1.97 1.76 2.36 |
| `model-tensors` warm | 2.22 2.26 2.68 / **3.46 3.42 3.91** | 1.47 1.37 1.53 / 1.38 1.83 1.83 |
| Save | 1.38 1.36 1.54 / 1.31 1.55 1.53 | 2.45 2.35 2.21 / 1.96 2.20 2.20 |
| Reload | 1.75 1.71 1.72 / 1.08 1.21 1.11 | 1.74 1.81 1.83 / 0.81 0.84 0.82 |

**The warm native model load with TLS takes 1.5 times as long as at e32fee3.** It was not profiled. Two workers of one zone now encrypt what six did, but they have the same four cores.

pyarrow 25 summed 3 of 16 integer columns through one worker, and each sum was compared with that of the local files. The small table has 100 files of 4 MB, and the large one 8 of 64 MB with five row groups.

| Cold query at ce83fa75: seconds; MB from the store | Store | Gateway | Python | Mount |
|---|---|---|---|---|
| Small | 1.65 1.65 1.72; 83 | 2.45 2.53 2.33; 96 | 1.95 1.87 1.89; 96 | 1.82 1.85 1.95; 96 |
| With TLS | 1.76 1.66 1.70 | 2.41 2.33 2.44 | 1.93 1.88 1.96 | 1.97 1.85 1.96 |
| Large | 0.73 0.67 0.71; 97 | 0.72 0.69 0.70; 101 | 0.91 0.85 0.98; 101 | 0.62 0.58 0.60; 101 |
| With TLS | 0.66 0.86 0.65 | 0.66 0.69 0.87 | 0.82 1.08 0.92 | 0.54 0.65 0.56 |

**e32fee3 has no figure, because its first query through the gateway returned other sums in all six attempts.** The tables had just been written directly, and a rehearsal with five files had passed.
That fits a first listing that [ends early](bugs/short-page-ends-next-listing.md), but it was not traced.

`bench stat --protocol s3 --duration 15s` on eight cores gave 20541 25954 23040 / 21300 23136 20013 stats per worker CPU-second. The next series has a third less for almost the same code,
on a busier machine, so only alternating runs compare.

## The first working version, and the peers: 0b24ad6 / f4899cd5

The vCPUs waited 96, 53 and 44 s / 10, 79 and 11 s. The seeds were 5101 to 5103. The two sides had different neighbors, and the new side's were busier.

| The mix, on five cores | Store requests per 1,000 | p99, ms | Operations per worker CPU-second |
|---|---|---|---|
| Native | 5.95 6.25 5.55 / 5.38 5.22 5.46 | 1.31 1.39 1.04 / 1.31 2.42 1.44 | 7306 7944 7789 / 10639 9680 10463 |
| S3 | 7.30 6.23 7.75 / 6.60 6.47 7.05 | 1.97 1.69 1.78 / 1.59 2.94 1.59 | 3559 3673 3673 / 3614 3240 3596 |

Natively the mix has 1.34 times the operations per CPU-second of the first version. Over S3 it has gained none. The rest of this section is f4899cd5 alone.

| `bench compare`, with Debian 12's packages | Operations/s | Per CPU-second | Store requests per 1,000 | p99, ms | Errors |
|---|---|---|---|---|---|
| Native | 209435 210420 217566 | 55754 56689 57188 | 0.17 0.16 0.17 | 16.2 16.1 15.6 | 0 |
| S3 | 84797 72397 79368 | 22840 19903 21631 | 0.46 0.51 0.49 | 22.7 25.9 23.7 | 0 |
| nginx | 4391 4397 4405 | 3994 4129 4137 | 1847 1857 1854 | 22.3 22.4 23.6 | 398 407 412 |
| Varnish | 4395 4392 4398 | 1511 1402 1478 | 1826 1819 1828 | 73.7 103.4 76.3 | 444 400 439 |
| Store | 4394 4399 4396 | | 2138 2119 2145 | 51.2 62.5 51.7 | 312 342 296 |

`bench stat --duration 30s` gave 70359 74895 67298 stats per worker CPU-second natively, and 14481 14968 14400 over S3, which ran next on the same cluster.

The latencies of single requests follow [the earlier method](cost-of-data-safety.md#single-requests-over-s3), with statuses checked but not bodies:

```sh
curl -s --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    -H x-amz-content-sha256:UNSIGNED-PAYLOAD -w '%{stderr}%{time_total}\n' \
    -X PUT -H content-type:text/plain -d x "$AWS_ENDPOINT_URL/sample/k[1-200]"
```

| Request | p50, ms |
|---|---|
| GET; PUT; DELETE at the store | 21.2 21.8 22.7; 23.1 23.4 22.5; 22.5 23.1 23.2 |
| Cached GET; strict GET | 0.4 0.4 0.4; 22.4 22.7 22.9 |
| PUT of a new key | 25.7 25.0 27.2 |
| Overwrite; DELETE of a write-through | 48.4 46.8 46.8; 48.3 50.8 47.4 |
| Overwrite; DELETE of a direct write that was read | 78.5 73.8 74.4; 95.8 95.6 95.5 |

## Faults on 72 workers

e32fee3 / 28dbbd8, with `taskset -c 22-31 ringcache bench faults --workers 72 --worker-cores 0-21`. The vCPUs waited 685, 48 and 3 s / 924, 1 and 2 s.
The first pair was probably the first to touch the machine's memory, so the later series touched it beforehand. That did not keep their first runs from waiting.

| Phase | Worst five seconds, % | Seconds under 95% | Slowest request, s | µs per operation |
|---|---|---|---|---|
| Cold start | 2 3 5 / 3 4 4 | 32 22 14 / 25 11 10 | 30.4 19.9 12.6 / 16.8 10.5 10.0 | 1050 333 208 / 299 173 192 |
| Steady | 96 98 99 / 99 100 100 | 1 1 1 / 0 0 0 | 28.3 0.34 0.16 / 0.49 0.20 0.21 | 179 157 154 / 112 96 98 |
| A tenth killed | 46 100 54 / 83 100 100 | 6 2 5 / 5 1 1 | 4.7 2.5 3.1 / 2.5 1.9 3.0 | 208 202 215 / 161 128 137 |
| Its rejoin | 94 96 98 / 99 98 99 | 2 2 2 / 0 1 1 | 1.2 0.95 1.4 / 0.48 0.39 0.51 | 184 158 172 / 134 117 128 |
| A zone killed | 30 27 12 / 24 100 68 | 13 9 13 / 15 2 3 | 7.3 6.3 9.4 / 9.4 2.4 4.7 | 198 178 198 / 201 157 169 |
| Its rejoin | 16 56 60 / 79 99 99 | 11 4 4 / 5 2 2 | 8.4 3.0 2.8 / 5.8 1.2 1.4 | 317 198 192 / 158 148 156 |
| Rolling restart | 82 100 100 / 102 100 100 | 12 0 0 / 0 0 0 | 8.4 0.98 1.1 / 3.9 0.72 1.05 | 184 190 196 / 133 143 147 |
| Slow worker | 92 85 85 / 99 100 100 | 3 1 1 / 0 0 0 | 9.4 2.4 2.1 / 1.3 0.44 0.41 | 166 168 178 / 119 100 103 |

The steady p99 was 28312 32 14 / 107 15 14 ms. No read failed. In the zone's loss, 0 0 0 / 2 1 1 write-throughs at a killed worker ended with an unknown outcome.

## Faults over S3: e32fee3 / 240408c3

`ringcache bench faults --scenario mix --protocol s3`, with twelve workers on eight cores, and the gateways, the generator and the emulator on four. It ran beside the next section's series.
No operation failed, and the worst five seconds had at least 98% / 99% of the rate.

| Phase | Slowest request, s | Store requests per 1,000 |
|---|---|---|
| Steady | 0.07 0.06 0.06 / 0.06 0.07 0.06 | 6.8 6.4 6.8 / 6.4 6.8 6.5 |
| A tenth killed | 1.05 1.05 0.92 / 0.92 1.02 0.92 | 138 140 136 / 138 135 138 |
| Its rejoin | 0.56 0.49 0.22 / 0.66 0.28 0.36 | 141 139 142 / 138 140 139 |
| A zone killed | 1.31 1.44 0.98 / 1.02 1.11 1.05 | 343 343 341 / 340 340 342 |
| Its rejoin | 0.62 0.69 0.51 / 0.89 0.56 0.36 | 291 296 292 / 188 190 190 |
| Rolling restart | 0.48 0.38 0.36 / 0.49 0.48 0.30 | 510 502 528 / 171 169 173 |
| Slow worker | 0.31 0.33 0.46 / 0.28 0.28 0.20 | 565 535 539 / 152 150 149 |

## One worker's bytes

e32fee3 / 240408c3. The vCPUs waited 1062, 686 and 14 s / 736, 30 and 3 s, so **only the third pair is quiet, and the medians favor the new build.**
The worker had four cores, the clients four, and the emulator twelve, with its objects on tmpfs. Each read of the mount had a new mount, and so an empty page cache.
Reloads, native reads and one shard were compared byte by byte. The other reads checked only their exit status.

| Measure | Method | Plain | With TLS |
|---|---|---|---|
| Cold fill, GB per worker CPU-second | Eight `ringcache cat` of 16 files of 256 MiB; 512 MiB of memory and 7 GiB of disk | 0.39 0.49 0.45 / 0.67 0.68 0.83 | 0.31 0.40 0.42 / 0.38 0.52 0.50 |
| Its GB/s | | 0.91 1.39 1.31 / 1.21 1.43 1.52 | 0.82 1.24 1.25 / 0.74 1.23 1.12 |
| Disk tier, GB per worker CPU-second | The same files after `POSIX_FADV_DONTNEED`: the first pass | 0.69 0.84 0.98 / 1.18 1.35 1.46 | 0.46 0.62 0.66 / 0.74 0.82 0.90 |
| | The second pass | 0.79 0.91 1.02 / 1.40 1.28 1.24 | 0.51 0.59 0.68 / 0.67 0.82 0.80 |
| Its GB/s | The second pass | 2.11 2.68 2.77 / **2.10 2.13 1.85** | 1.35 1.86 1.94 / **1.27 1.48 1.68** |
| fio right afterwards, GB/s | Random 1 MiB, direct, 32 jobs, 3 s | 3.47 2.57 3.44 / 1.50 1.81 1.88 | 0.97 2.35 4.19 / 1.18 2.10 2.67 |
| Cold shards, GB/s | `dd` of 16 files of 64 MiB in turn, on the mount | 0.22 0.20 0.23 / 0.89 0.75 0.83 | 0.21 0.18 0.22 / 0.50 0.45 0.44 |
| Mount, 8 KiB reads, GB/s | `dd` of a cached file of 1 GiB | 0.05 0.06 0.11 / 1.64 1.40 2.19 | 0.10 0.04 0.11 / 1.72 1.80 1.59 |
| 1 MiB reads | | 1.99 2.28 2.83 / 1.12 1.88 2.89 | 1.27 0.69 1.78 / 0.94 1.02 1.08 |
| Mount, cold 100 KB files/s | 10,000 in one directory, shuffled; 64 `cat` processes with 50 files each | 1661 1636 1770 / **881 1319 1540** | 1663 1435 1679 / 1031 1501 1362 |
| Store requests for each | | 1.11 1.12 1.11 / 1.01 1.01 1.01 | 1.11 1.07 1.11 / 1.01 1.01 1.01 |
| Cached files/s | The same with 16 processes | 2212 2250 5315 / 5755 7626 9140 | 3821 3895 5051 / 3887 7027 6718 |
| Creating 200 files, over PUTs | `cp -r`, and one `curl` at the store | 4.5 4.5 4.2 / 2.7 2.4 2.0 | 4.8 3.8 4.2 / 2.4 2.3 2.2 |
| Native 100 KB files, 1,000/s | `bench read-small --file-size 100KB --files 2000 --clients 64`, 3 s | 35 57 62 / 41 51 59 | 18 26 21 / 30 31 38 |
| A direct 4 GiB write, GB/s | 32 `curl` processes at once, each with one part of 8 MiB | 1.41 1.54 1.81 / 1.19 1.52 1.52 | 1.14 1.70 1.33 / 1.36 1.57 1.52 |
| In Python | `Client.create`, calls of 8 MiB; 8 GiB of memory and 16 GiB of disk | 0.26 0.24 0.69 / 0.81 1.28 1.32 | 0.27 0.52 0.43 / 0.69 1.40 1.04 |
| On the mount | The same calls, and `fsync` | 0.81 0.66 0.95 / 0.41 0.77 1.12 | 0.51 0.77 0.78 / 0.81 1.31 1.18 |
| Store bytes for their reloads | | 100% / 0% | 100% / 0% |

The direct writer is slower than the Go client behind the goal, which had 2.1 GB/s. Against that, Python has 60%.
The disk tier's rate is below e32fee3's in all six pairs, but so was fio's in five, which does not involve the build. Cold small files on the mount are slower in five of six pairs. Neither was traced.

## Hot keys: bbf58de8

24 workers had 22 cores, and the generator ten. The flags were `--files 5000000 --prefixes 10 --rate 72000 --write-rate 36 --clients 900 --callers-per-connection 32 --ramp 18s --duration 10s`. The vCPUs waited under 1 s, and every run had the full rate.

| Scenario | Busiest worker's CPU time over the median | p99, ms | Operations per worker CPU-second |
|---|---|---|---|
| `peak-hot-path` | 1.54 1.64 1.56 | 5.5 5.6 5.6 | 9870 9968 9684 |
| `peak-hot-listing` | 1.64 1.75 **2.25** | 2.9 2.6 2.1 | 8948 9214 9034 |

**A mistake in the first attempt:** at f4899cd5, everything shared ten cores, which served only 31,000 to 57,000 of the 72,000 operations/s. Saturation evens out the workers, so its ratios of 1.33 to 1.45 show nothing.
