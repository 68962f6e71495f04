# The cost of an operation

## Problem and method

A steady operation of `bench peak` took about 165 µs of worker CPU time, against a goal of 55. Each worker here has the reference run's load: 1.39 million files and 1,333 operations/s.
At that rate nearly every request wakes a thread with cold CPU caches, so the number of wake-ups matters more than the instructions.

The machine was shared, at a load average of 30 to 50, so one build took from 108 to 149 µs. Each comparison is therefore a pair of clusters of four workers that ran
at the same time on the same cores. No run had a wrong answer.

## Result

| Pair | µs per operation, 8dba8e2 | 6fa596c | Resident bytes per file, 8dba8e2 | 6fa596c | p99 in ms, 8dba8e2 | 6fa596c |
|---|---|---|---|---|---|---|
| 1 | 149 | 90 | 495 | 296 | 11.3 | 9.2 |
| 2 | 132 | 82 | 492 | 285 | 8.7 | 6.9 |
| 3 | 108 | 67 | 493 | 281 | 5.6 | 4.4 |

That includes the routing of listings to their views' servers. Four workers use no relays, and had few polls to save.

On an idle 32-core machine, 48 workers shared 22 cores, with 67 million files and 64,000 operations/s. The commits alternated, and the figures cover 35 to 55 s after a cold start.
The vCPUs waited 41 to 79 s for the host in the old runs, and 9 to 28 s in the new ones, which favors the new. The new commit has the other changes of its day too.

| | 8dba8e2 | 7bf49d0 | Goal |
|---|---|---|---|
| µs per operation | 186, 180, 184 | 105, 113, 112 | 55 |
| p99, ms | 7.2, 9.7, 10.2 | 6.4, 6.7, 6.9 | 5 |
| Resident bytes per file | 506, 505, 508 | 350, 353, 348 | 300 |
| Poll and relay messages per worker and second | 158, 157, 157 | 17, 18, 19 | |
| Store requests in the busiest second; the mean is about 2,700 | 4,806, 6,347, 6,065 | 4,554, 4,767, 4,629 | |

**All three goals are missed at this size.** Seconds with almost no LIST still took 85 to 100 µs per operation, so the refreshes are no longer the main cost. No profile was taken there.
The p99 follows the LISTs: it is 2 to 4 ms without them, and about 7 ms at 4,000 a second. The emulator builds those pages on the generator's cores, and that was not separated from the workers' part.
The 65 bytes per file above the figure of four workers were not traced. The connections' buffers, and the garbage that a larger scanned heap is allowed, are the suspects.

## Each change by itself

One pair each, of a commit and its parent. A difference under about 3 µs is noise.

| Change | Before | After | |
|---|---|---|---|
| [No parse of unchanged text](unchanged-pages.md) | 111 | 96 | |
| LISTs on the caller's goroutine, with raw system calls | 115 | 111 | |
| Garbage bounded by the cost of a collection | 108 | 110 | Resident bytes per file: 495, then 277 |
| Events on the goroutine that causes them | 105 | 105 | Its other part, heartbeats without writer goroutines, needs six workers. |
| A listing's use recorded with the next batch, and stacks sized at once | 92 | 91 | |
| [Relayed renewals](relayed-renewals.md) | | | Measured only in messages |
| Heartbeats without CBOR | | | Not measured alone. CBOR was 14% of an idle worker's profile. |
| Hits stay out of the sweeper | | | Not measured alone |

## Roofline

The profile is of ten workers at 83 µs, at 2ca8e8c. The floors are calculated, except the first.

| Part | µs | Floor | How the floor was counted |
|---|---|---|---|
| A request's wake-up, `recvfrom` and `sendto`, with Go's scheduler | 40 | 19 to 26 | An epoll echo server in C at 4,000/s, measured earlier on a quieter machine. On loopback, `sendto` also runs the client's side of TCP and wakes it. |
| Finding the answer, and framing | 11 | 2 | Three cache misses for a stat, and about fifteen for the tenth that are listings |
| LISTs: one page of 250 KB for 25 operations | 13 | 5 | A send, a copy from the kernel and a hash, at 40 µs each |
| Timers: the scan of watches, expiry, ticks | 7 | 1 | |
| Peer messages received, mostly heartbeats | 5 | 1 | 60 wake-ups a second |
| The rest: collections, snapshots, forwarded listings | 7 | 1 | |
| **Total** | **83** | **About 32** | |

A worker made 1.3 voluntary context switches per operation, where 1 is the least for requests that arrive alone.

## The default mix

It took 0.4 store requests per 1,000 more than at 64f86ac. A log of each request showed why. Since a 304 lacks the attributes, cached bytes are revalidated by a HEAD. After a write or a sync, that HEAD
nearly always found a new version, and a GET followed. The first read after a sync of its path is now a conditional GET, and only a 304 takes a HEAD too.

| Simultaneous pair, seed 40117 | 64f86ac | Now |
|---|---|---|
| Before the change | 4.91 | 5.29 |
| After it | 5.13 | 5.02 |

The 5.02 includes 0.15 for the HEADs before deletes and overwrites, which the trash needs. The count of LISTs varies by 0.2 with the phases of the refreshes.

## Wrong guesses, and what was not built

- **Hand-offs between goroutines were worth less than expected.** `GOMAXPROCS=1` had suggested 20%. Most of that went away with the forwarded listings, and the rest is not measurable.
- A profile by `perf record -p` showed 28% in `finish_task_switch`. That was probably its own timer, which it programs at each switch. Go's profiler has no such entry.
- **Greedy spreading does not flatten a cold start's refreshes.** It moves each to the nearest free slot before its due time, so the burst's front advances by only a slot or two per period. In a model of 44 views, the busiest 3 s still
  had 2.9 times the mean after four periods, and counting a view's pages in several slots did not help. A server of many pages now draws each first refresh from a golden-ratio sequence over 16 s, which a test holds under twice the mean. That costs a third of a period of LISTs, once.
- `fasthttp` has neither cancellation nor hooks for a connection's reuse, which the scheduler needs. The transport of LISTs uses the writer and the parser of `net/http` instead.
- Lowering `GOMAXPROCS` while the load is low was rejected: one long event would delay the heartbeats, and a worker that also serves bytes would never run that way.
- One poller for all metadata connections was not built. Go already runs the first ready goroutine on the polling thread, so it would save one `epoll_wait` that finds nothing.

## What stands in the way

Half of the time is the kernel and the scheduler, for one wake-up and one packet per request. Only larger batches lower that. Beyond it the profile is flat: the largest parts are the SDK's signer (2.5%),
the scan of the watches (3.5%), `CLOCK_BOOTTIME` (2%), and the four binary searches of a listing (2%).
