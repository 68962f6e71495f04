# Performance up to `e32fee3`

**Superseded** by [docs/performance.md](../docs/performance.md). This is that page before [the measurements of the data-safety fixes](cost-of-data-safety.md).
"The present release" means `e32fee3`. The access patterns, Python, overload and refreshes have not been measured since.

The first measure is store requests per 1,000 operations, with a p99 under 5 ms for cached bytes. The second is verified operations
per second of worker CPU time. This page covers one machine, and [scaling.md](../docs/scaling.md) covers many.
[benchmarks.md](../docs/development/benchmarks.md) describes the workloads and the reports. Runs of earlier code are in
[the journal](performance-39ab335.md).

## Method

The store is the emulator with its defaults: 20 ms to the first byte, 200 ms for a full listing page, 90 MB/s per stream, and
3,500 requests/s per prefix. The generator verifies every answer. Latency comes from an open loop, so a stall counts in full.

A figure is the median [range] of three runs on 32 AMD EPYC vCPUs. Compared versions and servers alternated on the same cores,
while independent clusters ran on others. Clusters have three workers of 2 GiB and no disk tier, unless a scenario needs more.
No answer was wrong. [The journal](single-machine-runs.md) has every run, with its cores and errors.

## The default mix

```sh
ringcache up --memory-limit 2GiB --disk-limit 0   # then source its cluster.env
ringcache bench --duration 60s --protocol native  # or s3
```

The mix is 5,000 operations/s on 200,000 files: shuffled epochs, skewed queries, and writes from both sides.
p99 is of stats and cached reads up to 64 KiB. Each commit ran with its own generator and emulator, on five cores in all.

| Protocol | Commit | Store requests per 1,000 | p99, ms | Operations per worker CPU-second |
|---|---|---|---|---|
| Native | `759be9e` | **5.19** [5.19-5.20] | **2.3** [1.3-3.4] | **10,881** [9,178-11,846] |
| | `39ab335` | 4.96 [4.66-5.06] | 2.2 [1.3-3.4] | 12,416 [9,903-14,340] |
| | `0b24ad6` | 6.43 [4.91-7.85] | 2.8 [1.4-3.5] | 7,815 [7,071-8,711] |
| S3 | `759be9e` | **6.22** [6.16-6.31] | **2.5** [1.8-3.9] | **5,083** [4,393-5,148] |
| | `39ab335` | 5.83 [5.48-5.89] | 2.8 [1.8-4.1] | 5,499 [4,532-5,732] |
| | `0b24ad6` | 6.90 [5.80-8.92] | 2.5 [2.2-4.1] | 4,100 [3,691-4,462] |

The release `39ab335` lacks P6 and is cheaper on this mix. In simultaneous runs, `759be9e` has 83 to 93% of its operations per
CPU-second natively, and 89 to 97% over S3.

The present release revalidates attributes and guards more reads. In alternating runs, `cfb4837` took 5.40 [5.39-5.40] store requests per 1,000
natively and 6.50 [6.45-6.57] over S3, against 4.76 [4.52-5.22] and 5.72 [5.53-6.08] for `64f86ac`. In the two pairs of runs without CPU contention on the host, it had
99% and 84% of the operations per CPU-second, at about the same p99 ([runs](bugs/cost-of-the-fixes.md)). All other figures on this page predate it.

The store requests have four sources: writes, the first read of each version, the first lookup of each missing path, and refreshes.
Refreshes depend on the number of files in use, so the count per 1,000 operations falls as the rate rises. CPU time per operation falls
too, because at a low rate nearly every request wakes a thread and makes its own system calls.

## Access patterns

[The patterns](../docs/development/benchmarks.md#scenarios) start cold. Without a cache, each takes about 1,000 store requests per 1,000 operations.
The [floor](../docs/development/benchmarks.md#the-floor) estimates the count of a cache that knows the future. These are store requests per 1,000 at `28c7218`,
with four cores for each pattern (eight for `start`):

| `ringcache bench` | Floor | Native | S3 | Native result |
|---|---|---|---|---|
| `directories` | 9.6 | 11 [11-12] | 14 [13-14] | p99 2.2 ms [1.9-3.3] |
| `walk` | 9.6 | 15 | 15 | 2,400 cold partitions in 1.5 s |
| `probes` | 3.6 | 15 | 25 [24-25] | |
| `globs` | 24 | 31 | 37 [36-38] | |
| `replace`, through the cache | 4.0 | 3.9 [3.7-4.3] | 5.3 [5.1-5.8] | p99 0.6 ms |
| `new-object` | 10 | 10 | 10 | One store read per object |
| `sliding-window` | 5.1 | 13 [6-15] | 186 [185-187] | |
| `log-tail` | 8.7 | 16 [16-17] | 16 [16-17] | |
| `ranks` | 13 | 36 [29-37] | 999 | |
| `imports` | 97 | 513 [511-516] | 514 [513-517] | |
| `scan`, every key | 1 | 18 [17-18] | 1,000 | In reverse, 29 [18-31] |
| `density`, 3 per page | 239 | 987 [982-989] | 997 | 1.05 times the price of no cache |
| `density`, 10 | 92 | 113 [109-118] | | 1.41 times |
| `density`, 100 | 10 | 10 | 763 [759-773] | 0.13 times |
| `start` | 15 | 88 [88-95] | | 90% of the rate after 3 to 4 s |

These costs keep ringcache above the floor:

| Cost | Reason |
|---|---|
| A refresh starts over 4 s before its view expires. | Hits must continue through a short store outage. |
| The first lookup of each missing path takes a request. | P6 promises that it finds a direct write. |
| Over S3, the first HEAD of each file takes a request. | A listing has no Content-Type or user metadata. |
| Sparse stats take one request each. | S3 prices a LIST at 12.5 HEADs. |
| A short job in a closed loop can cost more than without a cache. | Nothing tells how long it will run, so ranges are listed that it never reads. |
| Replacing or deleting an uncached key takes a HEAD first. | Only a condition on its ETag keeps a late write from replacing a newer one. |

## What limits a hit

```sh
ringcache bench compare --files 300000 --server-cores 4 --cache-size 12GiB --cold-peers --ramp 10s --duration 35s
ringcache bench compare stat --server-cores 2    # or read-small, read-range, read-large, list
```

The first command runs the mix in a closed loop of 1,024 clients, so p99 is queueing time. At `c3c2282`, with one worker:

| Server | Operations/s | Per CPU-second | Store requests per 1,000 | p99, ms |
|---|---|---|---|---|
| ringcache, native | 279,565 [259,422-283,013] | 73,569 | 0.10 | 12 |
| ringcache, S3 | 91,613 [90,143-100,006] | 24,287 | 0.33 | 21 |
| nginx 1.22.1 | 4,399 [4,399-4,404] | 4,052 | 1,850 | 23 |
| Varnish 7.1.1 | 4,400 [4,393-4,402] | 1,594 | 1,827 | 58 |

At these rates ringcache rereads every file within 30 s. The peers ran cold. Their store requests include retries of throttled ones,
and 0.3% of their operations failed.

`compare` alternates ringcache with nginx and Varnish. Those revalidate each file by itself, so in a shuffled epoch the store's
request rate limits them, while CPU limits ringcache. That ratio therefore grows with the cores. The other scenarios have only hits.
ringcache checks a signature on every S3 request, and the others check none.

| Work | Limit |
|---|---|
| Stats and small reads | System calls. Concurrent native calls share them, so use one Go client per process, or batches. An HTTP/1.1 connection has one request at a time. |
| S3 through a worker | Most requests take a second hop to the owner. A gateway moves that work to the client's host. |
| Large reads | The kernel's TCP path, which every server shares. The congestion control changes the rate severalfold. |
| One reader of a mount | The kernel copies each request's bytes in turn. Several readers run in parallel. |
| Python | The client's CPU time. [Python](#python) compares the package with boto3 and the mount. |

## Python

`python python/tests/benchmark.py --duration 3` starts three workers and checks every byte. These are the ranges of its three
passes, on 12 cores of a busy 32-core AMD EPYC virtual machine. A DataLoader with four workers reads cached files of 4 to
16 KiB in batches of 256. Client CPU includes the DataLoader's processes, the sidecar and the mount.

| Dataset | Client CPU per file, µs | Workers' CPU per file, µs | Files/s |
|---|---|---|---|
| In memory: the DataLoader's own cost | 21 to 29 | | 43,000 to 60,000 |
| `FileDataset` | 37 to 46 | 12 to 13 | 39,000 to 52,000 |
| `IterableFileDataset` | 38 to 44 | 15 to 18 | 39,000 to 49,000 |
| `Client.read` of each file | 240 to 370 | 44 to 65 | 7,400 to 11,400 |
| fsspec `open` of each file | 550 to 660 | 80 to 94 | 4,500 to 5,700 |
| The mount, without the page cache | 480 to 550 | 79 to 94 | 4,600 to 5,800 |
| boto3 | 1,410 to 1,960 | 180 to 280 | 1,700 to 2,500 |

| One process reads a cached file of 504 MiB | GB/s |
|---|---|
| `read` of 1 MiB at a time | 3.0 to 3.3 |
| `readinto` an 8 MiB buffer | 2.7 to 3.5 |
| One `read()` | 1.3 to 1.4, limited by page faults: a plain copy into new memory reaches 1.5 to 1.8 |

## Overload and refreshes

[Benchmarks](../docs/development/benchmarks.md#overload) has the overload scenarios and their targets. These native runs are at `1b4b8d6`, on 16 cores each.

| `ringcache bench` | Result | Target |
|---|---|---|
| `saturated-store` | Full rate after 7 s [6-7] | Met |
| `scarce-budget` | 97% [89-103] of the unconstrained rate at the low limit; 94% [74-100] beside the ingest | Met |
| `sync-storm` | Another prefix's p99 is 6.1 ms [5.4-10.05] | Under 10 ms: **missed once** |
| `listing-pressure` | 1.11 LISTs per page; another prefix's p99 rises from 0.7 to 1.3 ms [0.8-2.7] | Twice the p99: **missed once** |
| `noisy-neighbor`, `shared-limit` | 1.02 times the p50; no error | Met |
| `overload`, seeds 907, 914 and 922, at `e8f7569` | At least 92% of capacity is useful; afterwards, p90 is at most 1.19 times normal | Met |
| `refresh`, 7 million entries per worker, at `28c7218` | 0.5 core and 3.2 GiB resident per worker; p99 5.3 ms [5.2-5.4] | p99 under 5 ms: **missed** |
