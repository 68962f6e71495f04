# Overload, and many connections

## Problem

At twice its capacity a worker should shed load with retryable errors and keep 90% of its throughput. It refused no hit,
and natively it kept 79%. With 15,000 S3 connections, p99 rose from 0.62 to 2.1 ms, and once to 14.8 ms.

Runs marked *idle* had a 32-vCPU guest to themselves. The others shared one, and equal runs differed by up to 1.8 times.

## What a refusal can achieve

A worker has no queue of its own. Requests wait in socket buffers until the poller reaches them, and peers' heartbeats wait
in the same list. With N requests in flight and a capacity of C a second, the delay is N / C.

A refusal takes the receive and the send of a hit, and the scheduler's work. Over S3 that is two thirds of a hit, so refusing
the whole excess of a double load would leave a third of the throughput at most. Natively, all calls of one read share that cost.

| Option | Outcome |
|---|---|
| Refuse every late request | Not built, by the arithmetic above. |
| Refuse one read in ten | Not built. It is too few to shorten a native queue, where refusals are cheap. |
| Hold a late request for a second, then refuse it | Not built. It would bound the delay of the others, but clients already back off after a refusal. |
| **Refuse late reads at a fixed rate per core** | Kept. 2,500 a second took about 7% of an S3 worker, so the limit is 1,500. |

The delay is the age of the socket's last input, from `TCP_INFO`, sampled every 10 ms, so a request in normal load pays for
one comparison. Time behind the connection's own previous response is left out: otherwise a slow reader would look like
overload. Refusals start after 100 consecutive late samples. Counting samples instead of time means that the backlog after a
pause of the process is served. The bound is 100 ms because a closed loop looks the same as overload, and the default
1,024 clients queue for 10 to 50 ms.

So natively the excess is refused, and over S3 about 3% of requests are. The rest of an S3 overload waits in its
clients, unless they back off, as the SDKs do after a 503.

## Results

`bench compare read-small --server-cores 1 --files 3000 --attempts 1`: a closed loop, then an open one at twice its rate.
Each pair is thousands of verified operations a second.

| Load | Clients | Pairs | Kept | Refused in 6 s |
|---|---|---|---|---|
| Native | 4,096 in both | 171, 186; 179, 168; 177, 167 | 109%, 94%, 94% | None: the delay is 25 ms |
| The same, idle, at `03582f3` | | 259, 255; 266, 267; 242, 213 | 98%, 100%, 88% | None |
| Native, 32 KiB | 2,048, then 16,384 | 34.4, 35.2; 38.5, 34.8; 37.4, 35.7 | 102%, 91%, 95% | 150,000 to 157,000; 114 to 500 outlasted the client's retries |
| Native, idle | 4,096, then 65,536 | 270, 294; 326, 292; 370, 328; 300, 287; 341, 299; 380, 283 | 109%, 89%, 89%, 96%, 88%, 74% | 61,000 to 259,000 |
| S3, idle | 2,048, then 8,192 | 36.9, 47.8; 39.5, 50.9; 38.9, 49.7; 42.6, 49.6; 40.2, 51.3; 34.7, 47.5 | 116% to 137% | About 8,900 |
| S3 | The same | 30.3, 27.4; 30.8, 23.4; 43.1, 25.6 | 90%, 76%, 59% | About 9,000 |
| S3 | 4,096 in both | 26.0, 25.6; 30.8, 25.4; 28.6, 30.5 | 98%, 83%, 107% | About 8,500, and 7,000 in the closed loop |
| S3, with the limit of 2,500 | 2,048, then 8,192 | 47.5, 30.4; 40.2, 24.3; 25.7, 25.8; 24.1, 23.3 | 64%, 61%, 100%, 97% | 9,400 to 12,400 |

- The 79% was the generator's. It handed each operation to a caller through an unbuffered channel, also when it was behind.
- With 65,536 callers the generator is close to being the limit: a 4 KiB read costs it four times what it costs the worker.
  With 40,000 callers on five cores, it left the worker 8 to 15% idle, and the worker's profile was that of 4,096 callers.
- I do not know why S3 is faster in the open loop on the idle guest. On the shared one, the rate with 2,048 connections
  ranged from 24,000 to 47,000, and that with 8,192 from 23,000 to 30,000. A build that refused nothing served 25,000 to 30,000
  with 8,192, so most of that loss is not the refusals. It may be CPU cache misses on the larger set of connections.

## 15,000 connections

There were two causes, and I had expected the worker's garbage collector to be one.

1. The generator derived a signing key for each S3 session every second, so with 15,000 sessions it allocated on every
   request. One of its collections took 540 ms, and set the p99 of that run.
2. Both servers checked every connection for timeouts four times a second. One pass took 6 ms, or 2.5% of the time, and
   requests waited behind it. It now sleeps after each 256 connections.

p99 in ms at 10,000 reads a second, idle:

| Commit | Native, 128 | Native, 15,000 | S3, 128 | S3, 15,000 |
|---|---|---|---|---|
| `d3e8955` | 17, 0.57, 0.56 | 1.9, 3.9, 1.9 | 6.3, 2.3, 0.57 | 1.7, 67, 34 |
| With the first fix | 18, 0.66, 0.79 | 4.8, 2.6, 3.9 | 2.1, 0.60, 0.75 | 1.7, 0.69, 0.59 |
| With both | 5.3, 0.60, 0.64, 2.2, 0.54, 0.56 | 2.6, 0.78, 0.86, 0.59, 0.74, 0.65 | 0.71, 0.57, 0.54, 0.62, 0.52, 0.58 | 0.71, 0.56, 0.80, 0.54, 0.66, 0.72 |

In the first run of the first two rows, the vCPUs waited over 300 s for the host.

Hits do not allocate, so the worker rarely collects. A forced collection with 15,000 S3 connections took 0.3 to 0.4 s, and
raised that second's p99 from about 8 ms to 15 ms, on busy cores.

## A client that did not recover from a stall

The end-to-end test with 1,000 readers on one Go client, which takes 1.7 s, once ran into its 3-minute timeout on a busy
machine, with "it has stopped answering". 24 copies at once did not reproduce it. I guessed that the worker's collector was
thrashing at its memory limit. That was wrong: pausing the worker for 2 s reproduced it every time (40 s to over 70 s), and
the worker was then 93% idle while the client had 230,000 goroutines.

1. The stall marked the worker unreachable, so each `StatBatch` sent its 250 paths one by one, on 250 goroutines.
2. Those filled the lane, and 215,000 waited for a turn. The contended permit channel passed 60,000 to 100,000 calls a second.
3. The probe that clears the mark waited in the same queue, and has a 2 s timeout. So the mark stayed, and so did step 1.

Ring queries now skip the queue, and the batches and large reads of a router share 4,096 extra goroutines. With both, the test
takes 4.2 s with a 2 s pause, and 14.2 s with a 12 s pause. I did not time them apart; each has its own test. 200,000 goroutines
that call `Stat` themselves still get only 60,000 calls a second from one worker, but are back at that rate right after a pause.

## Ring changes

The backlog of a takeover must not be refused, so each ring change suspended refusals for 10 s. A ring that changed more often, as in a
rolling restart, then never shed load. The suspension also missed gateways, and the backlog of a takeover that waits 10 s for a store lease.

| Option | Outcome |
|---|---|
| Refuse only while the delay is not falling | Not built. With a bounded number of callers, a backlog has a constant delay until it ends. |
| Suspend in proportion to the share of paths that moved | Not built. Callers block on a dead worker whatever its share, so the whole load is backlog. |
| Serve the first 10 s of every overload | Not built. It needs no signal, but delays shedding in a steady ring too. |
| **Serve the first 10 s of an overload that begins with a ring change** | Kept. "With" is from 2 s before the change to 15 s after it. |

An overload is detected as before, also while nothing is refused, so a later ring change cannot renew its 10 s. In the controller's test, with a
change every 4 s, a standing queue is refused after 11 s instead of never, and after 1 s if it preceded the changes. Backlogs of 3 s after each change are
never refused. This was not measured on a cluster.
