# Routing: retries, failures and read-ahead

## Sending a mutation again

A mutation may be sent again only when it is proven not applied, and a rolling restart must fail none. On a multiplexed
connection these conflict: a request written just as the server closes has an unknown outcome.

| Option | Verdict |
|---|---|
| A go-away frame with the last accepted call ID, as in HTTP/2 | Covers a drain, but not a crashed or paused worker, and bodies still need flow-control windows. Not built. |
| Request IDs that the server deduplicates | Needs state that survives the worker. Not built. |
| Request, continue, body, end, on a connection of its own | Chosen. |

The server acts only on the end frame, so any failure before the client sends it proves that nothing happened. The body
is unread until the server accepts, so a refused S3 upload can go to another worker without a spool. TCP is the flow
control. The cost is one more round trip, next to a store request of 20 ms, and one connection per write in flight.

## Finding the new owner

Polling does not suit 15,000 clients, and a timer per call costs more than a hit. Each connection has one watchdog that
ticks only while it is in use. A call that has waited about 0.5 s, or has failed, makes the client ask another worker for
the ring, at most every 100 ms, and a ring without a worker fails that worker's calls at once.

Three workers, 2,000 reads and 50 writes a second, one run each, on a shared machine:

| Fault | Slowest cached read | Failed reads | Failed writes |
|---|---|---|---|
| `kill -9` | 0.97 s | 0 | 1, in flight on that worker, reported as unknown |
| SIGSTOP | 1.97 s | 0 | 0 |
| SIGTERM (drain) | 0.18 s | 0 | 0 |

**What this missed.** With one broken link nobody leaves the ring, so the fault suite saw reads hang for the whole fault.
A slow store must not look the same, so a server with calls in flight now sends a byte every 500 ms. After 1.4 s of
silence the caller goes through the next member in rank until a probe gets through. The slowest cached read fell from
the length of the fault to 1.5 to 1.6 s.

## Overload

The first version returned SlowDown when one client had more calls in flight than its connections carry. A test with
900 goroutines on one client failed, although the worker was healthy. Such callers now wait. The server sheds only misses
and queued responses: refusing a hit costs as much as serving it, so hits are limited by TCP's backpressure.

`StatBatch` first ran one call per path and relied on coalesced writes. That was cheap for the worker, but the client spent
20 µs per path on goroutine wake-ups. It now asks each owner for its hits in calls of 8 KiB, and stats the rest singly.

## Read-ahead

Buffering enough blocks to hide the store takes 100 MiB or more per stream. Instead a stream holds at most 8 blocks, and
asks the holders of later runs to fetch them into their caches, in a window that doubles whenever it waits over 5 ms.

The first version charged only the blocks to the budget. With 500 streams on a worker of 512 MiB, each prefetched its full
window, and the stalled-readers test failed with a cut body, most likely because runs were evicted before they were read.
The window is now a share of the budget too. A stream without budget reads 128 KiB at a time, so it always progresses.

A GET used to return after its first block, and the baseline benchmark saw a range of a few blocks cut, probably by an
overwrite. Ranges of up to 4 MiB are now read in full first, so they restart instead.
