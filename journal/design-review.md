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

## Second review

On about 50,000 lines, again by a model that wrote none of them. `deadcode -test` found nothing, and `duplicates` found only import
blocks, command definitions and the steps of scripted tests. A type-aware count of the reads and writes of every field and method
found one method, two fields and three options without a use. The duplicated logic was found by reading.

| Duplicate | Change |
|---|---|
| The path validation and grant check of a native call, in three packages | `native.AuthorizeObject` and `AuthorizePrefix` |
| The part of a range in block 0, and the bounds check of a block request, each in `native` and `datapath` | One of each |
| A registry of subcommands, filled by 19 `init` functions | One `AddCommand` call |
| The trailing slash, the TLS flags and the router's dial, repeated in three commands | The existing functions |

The help of every command is byte-identical, and 1,000 seeds have the same 9,337,118 events. Operations per worker CPU-second, for one worker
on 2 cores of a shared machine, alternately:

| Scenario | Before | After |
|---|---|---|
| `read-small --files 20000` | 192,000; 171,000; 172,000 | 210,000; 174,000; 166,000 |
| `read-range --files 32` | 2,219; 1,645; 2,176 | 2,554; 1,864; 1,700 |

### Three mechanisms that delay a LIST

Merging the list pacer into the rate limiter was rejected on paper. Each bounds a different quantity:

| | Rate limiter | List pacer | Range pacer |
|---|---|---|---|
| Protects | The store's request limit | The worker's CPU, from pages that return together | The life of a view, which starts before its LIST |
| Key | Top-level prefix | The listed prefix | Top-level prefix |
| Applies to | Every attempt of every request | The LISTs of served views, without their retries | The openings of range sync |
| Rule | The rate falls on a 503; bursts of a quarter of a second, or 128 LISTs | The rate rises with the queue; bursts of 4 | A limit on LISTs in flight |

With the limiter's key, a one-page listing would wait behind the read-ahead of every other directory under its top-level prefix. With its own key
inside the limiter, the pacer needs the same map, queue and rate rule as now, and a fourth priority in place of its flag. Its burst of 4 also contradicts
the limiter's burst for views, which lets a holder in a large ring list a section at once.

### Left as they are

- The simulator has its own loop for throttled reads. It shares the limiter, the attempt limit and the delays with the store client. The rest is
  callbacks in one and blocking calls in the other, so one loop would put a state machine into every store request to save about ten lines.
- A read that misses looks for a cached version twice. The first result tells the owner whether an install may cancel the request. The second selects
  the request, possibly after a takeover or another fetch, and an old result would fetch cached bytes again.

## Read-through after range sync in key order

Found at `7622370` and left alone, because a change to the workers needs the long fault runs again:

- `coordinator.isPolling` can be derived from `len(streams) > 0`.
- `rangesync.advanceStream` repeats the task loop of `listing.advanceScan`; they could share one function.
- `datapath/preload.go` reads a flight's error directly instead of calling `flight.wait`, so a preload can still fail with an older fetch.
- `Entries.IsAscending` is a second pass over each share, under the node's lock. Its cost was not measured.
- `writethrough.guessVersion` sends both a peek and a stat while a prefix is being overwritten, and reads the score up to three times.
- `nodehost/listpacer.go` remains a third LIST pacer; the design review found merging it no simpler.

Since then, the preload waits through `flight.wait`, which every other user of a flight already did. `guessVersion` reads the score once, and keeps its peek
([write-through.md](write-through.md#the-peek-before-the-stat)).

## Review after the work on restarts and large rings

A model that wrote none of the code read `rangesync`, `listing` and `metadata` from `d3e8955` on, and everything from `def1324` on.
`duplicates` finds no pair that these commits add, `deadcode` finds nothing unreachable in the product, the longest product file has 354 lines,
and every new test asserts a result.

| Finding | Change |
|---|---|
| Streams and scans each sent a planner's tasks and recorded the outcome | `Holder.RunPlannerTask` |
| `coordinator.isPolling` and `epochRecord.keepsPositions` can be derived | Removed; a method |
| `findOpening` took 0 or 1 to select between two searches, and the end passed to `open` was always empty | `hasOpeningAt`, `openSection` |
| Members with a partial install get standby copies, but a variable and a comment still called them confirmed | Renamed and rewritten, with three other comments |
| The priority of an overdue miss travels in a context, and a cold GET made a new context. The simulator passes it as an argument, so it could not notice. | The GET inherits it |

1,500 seeds have the same 14,247,549 events before and after the first four.

The reading missed the one wrong answer in these commits, which the audit found: an install of an older epoch took a moved path that
is not in its share for absent, and confirmed that. The check of `confirmVersion` had asked whether an equal observation may confirm, and not
whether the caller has an observation.

Left as they are:

- `scheduleRefresh` has four adjustments of one lead, in fractions of the staleness bound that were chosen by measurement.
- `isOverdue` names both a LIST that must end and a miss that has waited for 5 s.
- `Store.RunBesideHits` compares a share with `maxInlineMessageSize`, so one constant decides two things.

## The backlog of `39ab335`, resolved

A last reading before that release found the first nine items, and changed none, because a change to the workers needed the fault
runs again. The rest were left by the reviews above. `5e03efd` then replaced `metadata` and `listing` by `coherence`.

| Item | Outcome |
|---|---|
| The drain's linger is a special case in `membership`, which a bounded flush of the messenger would cover | Stays. The linger also repeats the settlement, which a flush would not do for a lost message, and it runs in the simulator. |
| `applyInstall` returns three values | Deleted with installs |
| The comment on `installation.skippedCount` is incomplete | The same |
| `confirmMovedPaths` runs `canAdopt` up to three times for a path | Deleted with standby copies |
| `estimateMissesPerPage` compares two rings three times | Deleted. `policy.Demand` counts the misses that a view saves. |
| `scheduleRefresh` computes a lead that one branch discards | There is one lead, `Timing.GetRefreshLead` |
| `sendStandbyCopies` passes `peer.Join` a count of 0 | The caller is deleted, and `Join` defines that case |
| `extendToNextSection` and `limitToNextSection` are similar | One function, `findSectionEnd` |
| `checkOpenFileLimit` dials its own router | Stays. It has to refuse a run before the clients are dialed, and costs one connection. |
| Three mechanisms delay a LIST | One [store scheduler](store-scheduler.md). Rejecting the merge on paper was wrong. |
| `Entries.IsAscending` is a second pass under the lock | Deleted. `newSnapshot` checks the order, outside the lock. |
| `isOverdue` has two meanings, and `RunBesideHits` shares a constant | All three uses are deleted |

## Review after directory-based coherence

A model that wrote none of the code reviewed the 38,000 lines added from `39ab335` to `9283f0f`. It read the mount, the store client and
scheduler, the S3 server, write-through, the router, the sidecar, the Python package, `coherence`, `rangesync` and `peer`, and the changes to `rpc`,
`http1` and `datapath`. It ran only the mechanical checks on `membership`, `readahead`, the block cache and the tools.

| Finding | Change |
|---|---|
| A move from Python copied the object and then failed with 501 on a store without a conditional DELETE, such as MinIO or Ceph. The mount had its own fallback. | Both use `transfer.DeleteVersion` |
| A native write dropped SSE-C headers along with those that a read returns, so it stored the object without the caller's key | It is rejected, as over S3 |
| `releaseInterval` said 4 s, but the code used the 2 s of `probePeriod`. `unused` misses a constant whose group has a used one. | The constant is 2 s, and is used |
| The question about a tree walk (`de74286`) took a cold listing at 100 workers over its test's limit on messages | A worker asks only if it watches the parent's listing |
| The mount and write-through each had a map with two generations | `recentmap` |
| `cpulimit.RunYielding` had lost its second caller | Inlined |
| `transfer/copy.go`, `transfer/batch.go`, `fuse/nodes.go` and `coherence/page.go` each had several jobs | Split |
| 279 `if` statements began with a bare call or an unrelated assignment | Moved before the `if`, by a rewrite of the syntax tree |
| `heir`, `detour`, `sponsor`, `verdict`, the fault suite's `victim`, `RegisterAdmin`, and an `isHot` that counted | Renamed |

`deadcode -test` found nothing. The duplicate lines are import blocks and the steps of scripted tests. Of 62 variants of a configuration file,
a keys file and a path list (encodings, line ends, stray text), none was misread, and each of the 13 rejections names its cause.

### The time of the checks

All times are from 32 cores at a load average of 30 to 190.

| Check | Before | Cause | Change |
|---|---|---|---|
| `.ci/run` | 17 min 48 s | The simulator took 503 s with the race detector, which can find little in a seed that runs on one goroutine | That step runs the short tier, which includes the test of concurrent hits |
| `go test -short ./...` | 57 s, without the packages that start clusters | Each test decided for itself whether to skip | `clustertest.BuildBinary` skips, and the simulator runs fewer seeds: 24 s for all packages |

### Left as they are

- The scheduler's `limitTable` is a third map with two generations. A lookup moves a limit to the newer one, which `recentmap` does not do.
- `readguard` has its own fallback for a store without a conditional DELETE, because it needs the current version to decide on a refusal.
- Reads are hedged in `router` and HEADs in `nodehost`, and calls are relayed in `router`, `peer` and `membership`. Each has its own evidence or wire format.
- The mount dials a second router for one call that the public client does not have.
- A cold read still passes `hint any` and `payload any` through `coherence`.
- A few tuning constants of `coherence` and `rangesync` are beside their only use instead of in `policy`.
- Many lines in tests exceed 128 columns. Wrapping them mechanically made their tables harder to read.
- A client whose connection ends during a write can report `malformed HTTP response "HT"`. Those two bytes are the probe of
  [abandoned-writes.md](abandoned-writes.md), and the outcome is unknown, as after any lost response.

### That backlog, resolved

| Item | Outcome |
|---|---|
| Four `must` functions in tests | One, `must.Get` |
| `askHoldersUntil`, `mayWaitForView` and a deadline computed twice | One search with one deadline ([overlapping-listings.md](overlapping-listings.md)) |
| `limitTable` | Stays. With `recentmap`, each of a store request's two lookups would also write the map, and a limit would keep its name, to save about ten lines. |
| `readguard`'s fallback | Stays. A changed version ends `DeleteVersion`, whereas the guard examines it and may still delete. They share one sync call. |
| Two hedgers and three relays | Stay. The router's block and speak the native protocol, and the relays of `peer` and `membership` are state machines with their own messages. |
| The mount's second router | Stays. Sharing one would add an internal call to the public client. |
| `hint any` and `payload any` | Stay. They carry `datapath`'s types, which the protocol must not import, and the simulator passes others. |

`duplicates` finds 80 pairs. Going by their positions, the 25 largest are import blocks, lists of constants or fields, steps of scripted
tests and a few lines of equal shape.

The ring store was read against S3's documentation of conditional writes: it handles both 412 and 409, for the document and for the
peer secret. Read-ahead's split keys are valid UTF-8, and the block cache punches a hole before it reuses a sent page. Those two were
only read, and not compared with a document.

## Review after the overlapping listings

A model that wrote none of the code checked the tests that changed from `cff9293` to `7a75291`, and the rest of the backlog.

### Changed tests

| Change | As strict? | Outcome |
|---|---|---|
| `TestScriptNothingIsShownDuringRevocation` holds the stat's fetch | For a stat that reads the store. Its old form fails, because the old view now answers, which is legal. That case had lost its check. | `TestScriptStatDuringRevocationAgreesWithOldView` has it |
| `TestScriptJoinerKnowsRangeSyncSections` omits keys without a view | No: it could omit any 30 keys. It omits 5, and its old form passes with this seed. | It omits only keys at the two ends |
| The slow workers of a large ring (`75e97f9`, `7a75291`) | Yes, for the new policy: the wait without a rejoin rose from 45 s to 5 minutes, and the count is exact. The time allowed for the rejoin rose from 2 to 10 minutes with the policy. | The documents have the new limits |
| `bc68bd0` removes `TestBacklogOfStartedWorkDelaysNewRequests` | Yes: it reverts the mechanism, and the other test of the queue keeps its assertion | None |
| The mutation "Names revoked during a round are not cached" is gone | Yes: "Local floors conflict" removes the code that replaced it | None |
| `TestScriptSimultaneousRoundsKeepEqualVersions`, which is new | **It did not force its interleaving.** One round had no target, so it finished first. | Both workers are sharers, and both pages must wait |
| `must.Get` | Yes | None |

The first script for the revoker of a clean name copied that setup, and so had only one source. Holding the revocations for 0.5 s
then failed too: a round repeats a revocation that took so long, which closes the other view.

### Limits that had been loosened

| Limit | Measured | Outcome |
|---|---|---|
| Takeover after a crash, 1.2 s | 0.82 s | 1 s; it also passes with 300 workers. The original 0.8 s is less than an arbitration lease and the detection. |
| Takeover after silence, 2.2 s | Up to 2.17 s | Stays |
| A drifting stampede, 1.75 LISTs per page | 1.505 | 1.6; the original is 1.5 |
| Jobs that sync and list, 60 LISTs | 53 | Stays |

### The mount against the FUSE documentation

It was read against libfuse's `fuse_lowlevel.h`, the kernel's page on FUSE's I/O modes, and go-fuse's `api.go` and reply path. Each
finding was reproduced on a real mount before its fix.

| Finding | Change |
|---|---|
| **A directory offset was a count,** which `readdir`'s contract forbids. After 6 removals, a `seekdir` skipped 6 other files. A retry after `EIO` takes the same path. | A stream keeps 8 bytes for each name, and skips by name. Keeping the entries would make every position exact, for about ten times the memory. |
| **A write with `O_SYNC` or `O_DSYNC` returned before the store held it,** because the kernel sends no FSYNC in direct I/O | The write stores the file |
| `access` reported every file as executable, because `ENOSYS` means permanent success | It follows the modes |

Short reads, `O_APPEND`, lookup counts, the release of locks in FLUSH, interrupts and the time at which go-fuse calls `Done` agree with them.

### Hedgers and relays, read again

No wrong answer was found in `router/hedge.go`, `router/relayroute.go`, `nodehost/hedge.go`, `peer/link.go` or membership's relay. None relays twice.
They stay apart, for the reasons above. One inefficiency stays: in `nodehost`, a second HEAD that fails at once beats a first that would
have succeeded. It affects at most one request in 20, and the error is then handled like any other.
