# Testing the promises on real processes

The simulator covers the protocol, but not attributes, blocks, sockets or the S3 client. `test/e2e` covers those, and a test
that merely races a write against a listing would pass by luck. So each case has the emulator hold one response, waits until
the hold has begun, acts, and then releases it.

Two things would have made the cases pass without testing anything:

- The cache keeps no attributes of an object written in the last 2 s, so a HEAD or GET of a fresh PUT always asks the store.
  The old versions are therefore procedural objects, which are dated 2024.
- A HEAD can repair a stale entry. Each check lists and stats first.

## Can they fail?

One rule at a time was removed from a copy of the source.

| Rule removed | Cases that failed |
|---|---|
| A different version must have started after the floor | 30 |
| A write-through syncs before it acknowledges | 29 |
| Every mutation carries a condition | 3 |
| A block must have the read's version | 4 |
| Attributes are kept only from 2 s after Last-Modified | 1 |
| The staleness bound (doubled) | 8 |

## Counting overlaps

`ringcache bench write-overlap` counts a write only if it was sent after the store had read its directory for a LIST, was
acknowledged before that response was released, and the cache had sent no second LIST meanwhile. Each round uses a cold
directory, because a cached one would send no LIST to hold.

## A request that shared an older failure

On a slow machine, the first listing after a store outage failed. It had joined a LIST whose last attempt the outage had already
dropped. The first response was to let the test accept that, and its review rejected it: the store was healthy when the listing
arrived. A lookup at the owner already failed only with a store request that started after it arrived. Page requests, block reads
and probes for attributes now do the same, and the test is unchanged. During an outage a request can take twice as long to fail.

## Tests on a slow machine

CI failed twice on tests that had always passed. To find the next one, both test steps ran on 8 cores with the parallelism
and slots of 16 to 32, beside busy loops (steady and in bursts), with all processes or a random twelfth of them stopped for
up to 2.5 s, and once on a file system that froze for up to 3 s. The unit tests with sockets ran up to 100 times each.

**Most of the race run was the kernel.** ThreadSanitizer maps new shadow memory for every allocation above 64 KiB. Each
page of it is read and then written, and the copy on write needs a TLB shootdown, which is slow on virtual cores. The
stalled-readers case, alone:

| Setting | Cores | Case | User | System |
|---|---|---|---|---|
| Default (CPU times include the many-readers case) | 16 | 56 s | 247 s | 576 s |
| `GOMAXPROCS=8` (the same) | 16 | 67 s | 223 s | 431 s |
| `no_huge_pages_for_shadow=0` | 8 | 59 s | 90 s | 302 s |
| `clear_shadow_mmap_threshold` of 64 MiB | 8 | 10 s | 53 s | 20 s |
| Both flags | 8 | 12 s | 58 s | 26 s |

Fewer threads and huge pages were wrong guesses: each remapping splits the huge pages. `.ci/run` sets the threshold. It only
replaces the remapping with stores to the shadow, so it hides no race.

| Failure | Cause | Change |
|---|---|---|
| A listing just after an outage got a 503 | It joined a LIST that the outage had dropped | Product: it gets another. The test first accepted the error, which a review rejected. |
| A rejected PUT was `ServiceUnavailable` | The response came before the body was read, so the PUT was provably not applied | The test expects the error that fits the bytes sent |
| 4,137 calls in flight, limit 4,136 | The count included a ring query | The test counts stats |
| 1,102 store requests per 1,000 on the bare store | Writes continue while the counts are read | Exact ratios, of reads and of writes inside the interval |
| A shard missed its start time | 2 s for the setup | 15 s |
| A block was fetched twice | The 1.5 s peer timeout; the test takes 1 s with `-race` | The harness's peers have no timeout |

The many-readers case counts store requests, and on a slow machine outlasts the staleness bound. It takes 8 requests without
expiry, and about 5 more for each refresh. Before range sync took over from a listing it failed with 145 and 657. After that, 4 of
22 runs longer than 30 s had HEADs, and one failed with 415; a late refresh is the likely cause. Once the demand was estimated
from recent reads only, 55 of 55 runs of 24 to 76 s had no HEAD and at most 23 requests. With a bound of 12 minutes, 11 of 11
runs took exactly 8. A review rejected that change, because expiry is where the case found a fault, so the test is as it was.

Three tests can still fail, each seen once:

| Test | Needs |
|---|---|
| `TestPreloadPinAndEvict` | One worker silent for a second: it is removed, and its blocks are fetched again |
| `TestFaults`, second worker with one ID | The first worker silent for 0.8 s just as the second starts, which then replaces it by design |
| `TestMixDetectsEachKindOfWrongAnswer` | Fewer than about 30 of its 900 operations in 3 s |

The first two needed a stop of a single process. In four runs that counted removals, at two to three times the slots per
core and beside busy loops, no worker was removed in a test without faults.
