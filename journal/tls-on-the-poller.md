# TLS on the poller, and the cost of an operation at the full size's rates

## Problem and method

A steady operation took 113 µs of worker CPU time on 300 workers without TLS, against a goal of 64. Two workers here each have that run's share: 6.7 million files, 4,000 operations/s,
285 store requests/s and `GOMAXPROCS=4`, with 85 clients. They lack most of its 450 peer messages a second, and its watches.

```sh
GOMAXPROCS=4 ringcache up --workers 2 --memory-limit 10GiB --disk-limit 0 \
    --worker-flag=--tls-cert=cert.pem --worker-flag=--tls-key=key.pem --worker-flag=--tls-ca=cert.pem
GOGC=400 ringcache bench peak --tls-ca cert.pem --files 13400000 --rate 8000 --write-rate 4 --clients 680 --prefixes 3 --ramp 40s --duration 26s
```

[The poller](one-poller.md) took no TLS connection. So each request woke its connection's goroutine and took a second read that found nothing, and each peer message woke a writer.

## Each change by itself

Six clusters ran at once on an idle machine of 32 cores, five cores each, three times. No run had an error or a wrong answer.

| Build | µs per operation | p99, ms | |
|---|---|---|---|
| Before | 105.7, 103.9, 110.8 | 2.6, 2.4, 3.4 | |
| **TLS on the poller** | 90.1, 91.5, 98.2 | 2.6, 2.6, 3.9 | The base of the rows below |
| [**LISTs on the caller's goroutine**](shared-store-connections.md) | 85.2, 84.0, 88.6 | 2.4, 2.4, 3.4 | Measured without the exchange of idle connections. **Removed later** for a bug |
| Only raw system calls under `net/http` | 87.9, 91.1, 92.0 | 2.4, 2.5, 4.1 | Not kept: the row above included them |
| Prefetch of the watches before their scan | 94.2, 90.1, 96.3 | 2.7, 2.4, 3.9 | Not kept |
| A profile-guided build | 96.9, 93.6, 98.4 | 2.5, 2.7, 3.8 | Not kept |

| Per operation, on shared cores | Before | TLS on the poller | Both changes, in a later run |
|---|---|---|---|
| Reads, with those of LISTs | 2.57 | 1.58 | 1.64 |
| `futex` | 0.94 | 0.55 | 0.26 |
| `nanosleep`, of Go's monitor thread | 0.29 | 0.29 | 0.04 |
| Context switches | 1.48 | 1.23 | 0.94 |

## Result

`d893da3a`, and the same with both changes and [fewer reports](peer-reports.md), ran at once on that machine three times. The default mix lasted 70 s, without TLS. No run had an error or a wrong answer.

| | Before | After |
|---|---|---|
| `peak` with TLS: µs per operation | 114, 109, 112 | 91, 86, 83 |
| Its p99, ms | 2.1, 2.1, 2.2 | 2.0, 1.8, 1.6 |
| Without TLS: µs per operation | 91, 85, 89 | 80, 86, 82 |
| Its p99, ms | 1.9, 1.6, 1.8 | 1.7, 2.5, 1.7 |
| The default mix, native: store requests per 1,000 | 5.36, 5.14, 5.17 | 5.01, 5.22, 5.47 |
| Its µs per operation; p99, ms | 90, 93, 90; 1.33, 1.05, 1.17 | 91, 89, 94; 1.03, 1.14, 1.13 |
| Over S3: store requests per 1,000 | 6.35, 5.96, 6.22 | 6.33, 6.18, 6.27 |
| Its µs per operation; p99, ms | 282, 270, 271; 1.51, 1.43, 1.41 | 281, 273, 275; 1.47, 1.47, 1.45 |

**The goal of 64 µs is missed.** These figures and the profile below include the LISTs' own pool, which [has since been removed](shared-store-connections.md#why-it-was-removed). Without it, expect about 7 µs more.

## Design

A read of `crypto/tls` can write an alert or a key update, under the lock that a blocked writer holds. That would stall every connection of the poller.
So `rawsocket.Session` lets package `tls` only append its records to a buffer, which the writer sends after it has released that lock. A read gives `EAGAIN` to package `tls`, which keeps a partial record after a temporary error.

The alternative was a flag by which a blocked writer takes its connection off the poller. It was not built, because a peer message also needs a write that cannot block.

The buffer replaces the cork for native connections, at one more copy. One worker on four shared cores, alternating, in worker µs per read:

| | Before | After |
|---|---|---|
| 4 MiB | 3,718, 4,351, 4,110 | 3,790, 4,382, 4,687 |
| 100 KB | 104, 101, 104 | 97, 95, 121 |
| 1 KiB, 128 callers | 5.5, 5.4, 6.2 | 4.8, 5.6, 6.6 |

Another job disturbed the last run. The peer of a failed session no longer gets an alert, only the end of the connection.

## What stands in the way

With both changes, by `perf record -e cpu-clock` on busy cores, where an operation took 96 µs with the profiler and 75 in another run:

| Part | µs |
|---|---|
| The response's `sendto`, which on loopback includes the client's side of TCP | 16 |
| Go's scheduler with its `epoll_wait`, the poller's, and the request's `recvfrom` | 17 |
| LISTs: receiving 5, comparing and parsing 5, `net/http`'s text and the signer 4, sending 1.4, the rest 6 | 21 |
| Finding the answer, framing and the clock: stats 3.5, listings 3.7 | 11 |
| TLS | 6 |
| Timers and queued events, of which the leveling of refreshes takes 3 | 10 |
| Peer messages, usage counters, and the rest | 15 |

- **The profile is flat.** No Go function has more than 1.7 µs of its own, and the first two rows are the [echo server's](one-poller.md) 34 µs. A hit makes one read, one write and one `clock_gettime`.
  Only several requests per wake-up would lower those rows, and waiting for them would delay every hit.
- **The collector is not a cause.** With a heap of 1.6 GB it ran once in 28 s, stopped the world for 0.2 ms, and had about 1% of the samples. A worker allocates 3 to 10 MB/s, mostly for LISTs.
- **The p99 was not reproduced.** It is 2.5 ms here. At the full size it followed the hosts' stolen time and the ring's changes.
- **Wrong guess:** Go's profiler gave the scan of the watches 1 to 11% in different runs, and `perf` 2%. The scan runs every 50 ms, probably in phase with the kernel's tick, at which that profiler samples.
