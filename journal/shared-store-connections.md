# LISTs on the caller's goroutine, with the connections of all requests

**This design is removed.** Commit `a50bfb62` holds it. [The last section](#why-it-was-removed) says why.

## Problem

`net/http` passes each request and response through two more goroutines, and its system calls wake Go's monitor thread. A second pool for LISTs and HEADs had avoided that,
and was removed because [they failed beside the idle connections of GETs](bugs/worker-without-store-connections.md). At 4,000 operations and 280 LISTs a second, it is worth 5 to 10 µs per operation
([the runs](tls-on-the-poller.md#each-change-by-itself)).

## Options

| Option | Result |
|---|---|
| Raw system calls under `net/http` | 0 to 6 µs |
| One pool of our own, for uploads too | Not built. Whether a mutation may have been applied rests on how `net/http` handles early responses and closed connections. |
| Fill the second pool by dials in the background | Not built. A store at its limit accepts connections and does not serve them, so each miss would add one that hangs a LIST. |
| Close the second pool when a dial fails | Not built. It would discard the only connections that work. |
| **Neither pool dials while the other has an idle connection** | Built, and removed |

`net/http`'s dial function first takes an idle connection of the LISTs, and keeps it. A LIST without one first goes through `net/http` with a context that forbids a dial.
So every dial is one that a single pool would have made, and its failure counts as before. A connection that changes pools counts as reused, or membership would take it for proof that new ones work.

`TestRequestsOfAllKindsShareOneConnection` covers each pair of HEAD, GET and PUT.

## Cost

- A request that is already dialing does not take a connection that becomes idle in the other pool, nor a LIST one of its own pool. While the store drops new connections silently, such an attempt waits for its timeout.
- Connections move only to `net/http`. After a burst of GETs, LISTs beyond the rest of their pool take its slower path, for as long as they keep those connections busy.

## Why it was removed

**A wrong guess:** that the retry of such an attempt would take the idle connection. The timeout closes the idle connections, and `net/http` passes a free one straight to a waiting GET or PUT.
So [HEADs and LISTs failed while the store dropped new connections](bugs/dialing-heads-ignore-idle-connections.md).

That was the second availability bug of a second pool, for about 7 µs per operation. A repair would need one queue of waiters for both pools, and `net/http` does not expose its own.
Another attempt should replace `net/http`'s pool for all requests, and pass the tests in `internal/store/connectionpools_test.go`.
