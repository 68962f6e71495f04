# Why a faster direct writer can starve a PUT

## Problem

A PUT through the cache names the version that it replaces. If a direct writer replaces the key between every HEAD and the PUT that follows it,
each attempt gets 412, and the client gets 503 in the end (`TestKnownIssuesOfStores/FasterDirectWriter`). The store alone would accept that PUT.

## It cannot be fixed on S3's interface

Take any request R that would store the object, and two histories that are equal up to the moment at which R leaves the worker:

1. The direct writer replaces the key once more while the client still waits. Then R arrives.
2. R is delayed. The client gives up, and then writes the key directly itself. Then R arrives.

In both, the store sees a version that the worker has never heard of, followed by the same R. It must accept R in the first history, or the PUT starves,
and refuse it in the second, or an abandoned write replaces a later one. Only time or a further message separates them, and a store's conditions
are ETags only. This argument was not run as a test.

| Option | Why not |
|---|---|
| Send the last attempt without a condition, or with `If-Match: *` | It is accepted in the second history. |
| A signature that expires within a second | It bounds when the store starts the request, not when it applies it, and a client can give up sooner. |
| An unconditional multipart completion, aborted if the client leaves | The abort races with the client's next write, and a worker that has crashed sends none. |
| Acknowledge the PUT as if it had been stored just before the direct write | That is linearizable, but the store never holds it (P1). A versioned bucket would lack it, and so would the store's notifications. |
| Upload parts first, so that only the completion races | It shortens the race to one round trip for large bodies, at two more requests. The test's writer still wins every one. |

So the PUT fails, with an error that allows a retry. It loses nothing: the key has the direct writer's version.
