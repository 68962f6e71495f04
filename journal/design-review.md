# Review of the design, and making the checks reliable

The review was made by a model that wrote none of the code, on about 46,000 lines of Go and 13,000 lines of tests.

## Why the full checks failed

The first runs had every package at once on 16 cores that other work shared, at a load average of 60 to 170. Calling the
failures noise would have been wrong: the first two below were defects.

| Failure | Cause | Change |
|---|---|---|
| `Dial` failed against three healthy workers | It retried a slow handshake, but not a slow connect or a silent first call, so it gave up after 2 s of its 30 s | Any timeout is retried; a refused connection still fails at once |
| A write after a "takeover" had an unknown outcome | `SIGSTOP` is asynchronous. The owner could answer one more read, which the test took for the takeover. Inferred from the timing, not traced. | `Pause` waits for the stop with `waitid` |
| A store LIST timed out while connecting on loopback | 90 cases on one cluster, beside a dozen other clusters and the simulator | Clusters take a slot, and cases are limited to 8 for each core |
| 438 store requests for 1,000 readers of 5 pages | The case ran for 164 s, over five staleness bounds, since `StatBatch` made one call for each path | None here: grouping by owner had already shortened it |
| A preload fetched one object of 300 twice, once, with the race detector | Not confirmed. 65 further preloads under load did not repeat it, and a store read that timed out is the only path found. | The test allows extra bytes only if a worker counted a retry |

Options for the contention between clusters:

| Option | Result |
|---|---|
| Longer timeouts in tests | Rejected: the tests would no longer run the product's failure detection |
| `go test -p 1` | Rejected: plain `go test ./...` must pass too, and one package alone starts four clusters |
| One cluster at a time | Not tried: clusters mostly wait for leases, and their times add up to about 10 minutes |
| One slot for each core, or for 4 cores with the race detector, as file locks | Chosen. `go test ./...` passed on 2 shared cores in 7 minutes, compilation included. |

## Code

| Check | Found | Change |
|---|---|---|
| `deadcode -test` | Nothing | It misses exported methods of types that reach an interface, so names were also counted by text |
| Names and parameters with no use | Three methods, one event kind, one callback parameter, one result | Removed |
| Options that nothing sets | None | |
| Duplicate lines | Import blocks, command definitions and the steps of scripted tests | None |
| Duplicate logic | Eleven cancellable sleeps, two buffer pools, three readers of `/metrics`, two certificate writers, two polling loops, two tests that keep I/O out of the protocol | One of each |
| Size | No file over 400 lines, and no function outside tests over 60 | |
| Vocabulary | Metaphors such as verdict, calm, twin, sponsor, disturb, fruitless and judge | Renamed |

Left as they are:

- The benchmark has its own SigV4 signer. The SDK's costs more CPU than the request that it signs.
- The emulator computes the end of a prefix itself, so that the reference store shares no listing logic with the cache.
- The disk tier keeps its own buffer pool, whose sizes include a record header.
- The router, the store client and the uploader each have a retry loop. They share the sleep, but not the rules for what may be sent again.
- Several test packages have a five-line "fail on error" function.
