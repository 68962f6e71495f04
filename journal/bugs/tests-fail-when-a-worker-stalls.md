# Three tests failed when a worker stalled for a second

**Found by** runs that stopped single processes on purpose, and by one CI run with the race detector.

**Cause.** These tests need a worker that stays in the ring and answers. The product removes one that is silent for over a second, and a native
client gives up on it. Each outcome was the product's right answer to the stall.

| Test | Effect of the stall | Fix |
|---|---|---|
| `TestAbandonedWrites` | A write timed out before the worker had accepted it, and the test repeated one such try | The proxy makes a separate handshake with each side, and sends the client heartbeats until the partition starts. No try is repeated, and any timeout fails the test. |
| The same | The removed worker refused the writes | `clustertest.FreezeRing` fails the writes of the ring document while the tries are sent |
| `TestPreloadPinAndEvict` | The next owners fetched the removed worker's blocks, so the byte counts failed | The ring is frozen, except for the test's restart and crash |
| `TestFaults`, second worker with one ID | The second worker replaced the first after 0.8 s | It now waits for the ring's own timeout ([second-worker-replaced-the-first.md](second-worker-replaced-the-first.md)) |

**Runs.** A script stopped one random worker at a time with SIGSTOP, on three cores.

| Test | Stalls | Before | After |
|---|---|---|---|
| `TestAbandonedWrites/InPartition`, 200 tries | 3 s, about 0.7 s apart | Failed 3 of 3 | Passed 3 of 3, with 30 stalls |
| `TestPreloadPinAndEvict` | 2 s, about 1.5 s apart | Failed 1 of 3 | Passed 3 of 3, with 18 stalls |
| The second worker with one ID, 8 times | 1 s, about 1.5 s apart | Not run | Passed, with 24 stalls |

**Failed attempt.** With the heartbeats alone, the first still failed 2 of 3 times, with `Draining`. Heartbeats cannot cover the handshake, whose own timeout the old form hit.

**Cost.** No test can tell a stall from a worker that the product has made silent. So the first two no longer notice, by the way, that a preload or a write
has got a worker removed. `TestOverloadChangesNoRingAndLeavesNoWork` and the long runs of the fault suite check that.

## The second worker with one ID

That test cannot freeze the ring, because it checks that the second worker does not write it. It still failed if the first worker was silent for over 1.2 s, although the
manual says that such a worker loses its ID. So the test asserted more than the promise.

It now polls the first worker's admin port every 20 ms. A loss of the ID fails it unless one poll has waited 0.95 s, the shortest stall that can cause a removal.
If the ID is kept, the checks are as before. Nothing is repeated, and no limit is longer.

| Run | Result |
|---|---|
| 20 times, each with a stall of 0.7 to 3.2 s | Passed. The worker lost its ID 12 times, always in a stall of 1.7 s or more |
| 20 times without a stall, and 5 with stalls and the race detector | Passed |
| A build whose joiner ignores its predecessor's answers | Failed, with a longest wait of 13 ms |

A second model found that a run which lost the ID checked nothing more. The test now goes on with whichever process is outside the ring: it must log the error with the holder's address,
and `status` must show it, while the holder keeps the ID. Each loss needs a stall of its own. A stall of the test's process counts, between two polls too, since that process runs the workers' proxies.

| Run of that form | Result |
|---|---|
| 20 times, each with a stall of the worker of 0.8 to 3.0 s | Passed, with 8 losses of the ID |
| 12 times, each with a stall of the test's process of 1.8 to 3.5 s | Passed, with 1 loss |
| 20 times without a stall, and 5 with stalls and the race detector | Passed |
| A build whose joiner ignores its predecessor's answers | Failed: a loss without a stall |
| A build in which only a new process reports the conflict, with a stall of 3 s | Failed: no error of the first worker |
