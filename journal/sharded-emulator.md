# A store for 300 workers

300 workers that keep 2 billion files fresh list 70,000 full pages a second. A page is 213 KB of XML, so that is 15 GB/s. One emulator
rendered 6,000 pages a second on 4 cores. A read-only emulator beside each worker had the capacity, but no writes and no shared limit.

## Options

| Option | Verdict |
|---|---|
| Ordinary emulators behind a proxy that routes by prefix | Not built. The 15 GB/s would cross the network |
| Replicas beside the workers, with a log of writes and leases | Not built. Reads would be free, but the store would have a consistency protocol of its own, whose bugs would look like the cache's. The request limit needs a round trip anyway |
| Shards hold the data, and frontends add latency and faults | Not built. Settings, faults and counters would be replicated to every frontend |
| **Shards decide everything, and frontends only expand** | Chosen. One process orders all requests for a key, as before, and a frontend has no state |

A shard answers a LIST with index ranges and the stored entries between them, so its work depends on the page's writes and not on its
1,000 keys. The single emulator uses the same two steps in one process.

A request waits out its latency at the shard, so about 14,000 are open at once. With HTTP/1.1 each would be a connection, and a cold
start would exhaust the shards' descriptors. Calls therefore use unencrypted HTTP/2, one connection for each pair. The cache's own
transport should be cheaper, but the store must not share the overload behavior of what it tests. Uploads use HTTP/1.1, because a body
that waits for its latency would hold the flow-control window of the whole connection.

## Measurements

One shard and 20 frontends on 12 cores of a guest with a load average of 45 to 80, each process with `GOMAXPROCS=2`. The load is an open
loop over 2 billion files with the default latencies. Each figure is CPU time per request in a run of 6 s.

| Load | Shard | Frontend | Failed |
|---|---|---|---|
| 4,660 pages/s, which is 233 a frontend | 165, 152, 152 µs | 829, 636, 572 µs | 0 |
| The same, frontends with `GOMAXPROCS=1` | 146, 170 µs | 522, 550 µs | 0 |
| 3,000 pages/s through one frontend | 229 µs | 388 µs | 0 |
| 10,000 GETs/s of 4 KiB | 118 µs | 420 µs | 0 |
| 10,000 pages/s | | | 29% failed or were not sent, at a mean latency of 1 s. What saturated was not determined |

The guess for a frontend was 150 µs a page. Computing the entries takes only 10% of its time and the XML 13%. System calls take 24%,
and most of the rest is HTTP/2 and waking an idle process. No part was large enough to optimize by itself.

## A shard's limit

One shard had one core. 150 frontends in one process, on three others, sent bursts of 60 full pages for 6 s. Each row is one run.

| Offered/s | Refused | CPU time per page |
|---|---|---|
| 4,000 | 0 | 102 µs |
| 8,000 | 0 | 91 µs |
| 12,000 | 0 | 73 µs |
| 16,000 | 17% | |
| 24,000 | About half; it served about 9,000 a second | |

The profile is flat: a quarter is the handler, with 8% for the page, 17% system calls, 12% the growth of new goroutines' stacks, and most of the rest HTTP/2 and Go's scheduler. Nothing was changed.

A page takes 3.0 packets at the shard. A machine whose tunnel carries [40,000 a second](many-machines.md#the-whole-ring) therefore serves at most 13,000 pages, with any number of cores.
The busiest of 20 shards typically has 28 of 400 prefixes, which was 10,000 pages a second at the crest of the run that collapsed. So more and smaller machines should help, and more cores should not.
