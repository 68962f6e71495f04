# The time of the tests

`go test ./...` took 22 minutes on two cores, which were 57% idle. Over 70 clusters started, two at a time, and each waited
about 11 s for the store lease. The aim was 5 minutes, with real clusters, and with every fault test unchanged in `.ci/run`.

## The first wait

A ring that finds no document cannot know whether one was deleted under running workers, so its first epoch settles after a
store lease (S5).

| Option | Verdict |
|---|---|
| The lease as a ring setting | Rejected. A ring that replaces a deleted document cannot learn its predecessor's lease. To be safe it must wait for the largest accepted value, so the first start, the only one that matters here, gains nothing. A short lease also shortens the store timeout, a fifth of it, and so removes workers on a busy machine. |
| A worker flag that skips the wait | Rejected. A supervisor repeats it at every restart, also after the loss of the document. |
| A token in the control prefix | Rejected. A restored backup brings it back. |
| A header from the emulator on the first PUT | Safe, but it needs a path through the S3 server, the store client and the host. An emulator that restarts with an empty directory at the same address would need a flag anyway. |
| A file in the worker's data directory | Chosen. |

The local cluster writes `new-store` only if it has just created the emulator's directory and secret, and removes it before it
publishes the secret. A worker consumes it when it adopts epoch 1. There is no flag, and every test has the production lease.
A quarter of the simulator's seeds have a new store. Both mutations of the rule (any store, any epoch) break the lease
invariant in a script. `ringcache up` gains too.

The fault suite and the tests of overload keep the wait (`WaitsForStoreLease`): overload control is lenient for 15 s after a
ring change, and the wait uses up most of that.

The timeouts that depend on the lease are in `internal/timeouts`, with their old values.

## The build tag

`longtest.Require` skips a test without the tag `long`. A `//go:build long` line would have split files and their helpers, and
hidden the code from `go vet`. `go test -list` is the same with and without the tag, and these changes removed no test function.

## Results

One run each, in seconds, on a machine that other work kept at a load of 50 to 160. "Before" ran on three cores and was stopped
after 8 minutes, so the last packages have no figure. "After" ran on two. A package's time includes its waits for cluster slots.
The last column ran on three cores, just after the change.

| Package | Before | After | With `-tags long` |
|---|---|---|---|
| `client` | 19 | 9 | |
| `cmd/ringcache` | 138 | 35 | |
| `internal/native/router` | 48 | 40 | |
| `internal/readhistory` | 14 | 5 | |
| `internal/store` | 50 | 48 | |
| `internal/store/scheduler` | 14 | 20 | |
| `internal/testkit/storetest` | 40 | 20 | |
| `internal/tools/bench` | 85 | 8 | 123 |
| `internal/tools/localcluster` | 15 | 2 | 59 |
| `internal/tools/verify` | 77 | 14 | 84 |
| `internal/transfer` | 145 | 40 | 46 |
| `internal/worker/admission` | 17 | 13 | |
| `internal/worker/blockcache` | 16 | 19 | |
| `internal/worker/datapath` | 16 | 17 | |
| `internal/worker/preload` | 100 | under 1 | 34 |
| `internal/worker/writethrough` | 37 | 15 | |
| `test/clients` | 35 | 4 | |
| `test/commands/restart` | over 183 | under 1 | 210 |
| `test/commands/security` | | 12 | 135 |
| `test/commands/shutdown` | over 142 | 14 | 200 |
| `test/e2e` | | 36 | 198 |
| `test/simulation` | | 57 | |
| `test/up` | | 16 | 64 |

The other packages take at most 11 s each.

| `go test ./...` on two cores | Time | CPU time |
|---|---|---|
| Before, from the design review | 22 min | |
| With the quick start, and the tag on the longest tests | 6 min 52 s | 519 s |
| With the tag on most tests above 10 s, and overlapping waits | 4 min 30 s | 358 s |
| The same half an hour later, with more tests and more load | 4 min 48 s | 374 s |
| That with an empty build cache | 7 min 54 s | 738 s |

Linking and starting the test binaries alone takes 39 s, and 70 s of CPU time. Two more tests, of 8 s and 6 to 11 s, got the tag after the last run.

## What was not done, and wrong guesses

- The quick start alone seemed enough. It was not: tests that restart a ring or outlast a drain wait for real timeouts.
- `internal/transfer` still starts processes. A start now takes about a second, and the rest is the emulator's latency. For
  the same reason no more clusters are shared than before. Two of its tests restarted their worker to make it probe the store
  again, which cost a lease; they now inject the fault before the first start.
- Running the cases of `TestMover` concurrently on one worker was tried and dropped. The package took 41 s with it and 39 s
  without it (with one case under the tag), and cases that hold 32 requests each could fill the worker's limit on store requests.
- No test moved to `testing/synctest`. The slow ones in `router`, `store` and `writethrough` use real sockets, and virtual time
  does not advance while a goroutine waits for one. `longtest.RunWaitingTests` raises `-parallel` instead: 60 to 42 s in the
  router and 53 to 37 s in the store. Most of the store's remaining tests call `t.Setenv`, which forbids `t.Parallel`.

## Markers of known issues

Every `knownissue.Check` ran 2 to 30 times, most of them with the race detector too, and its bug showed each time. Six became
`CheckRace` without a run, because they measure a cluster whose CPU is exhausted; they need a flag and are not in `.ci/run`.
Python has no `xfail` left, and `xfail_strict` is on.
