# Check of the testers' own fixes, in the protocol above all

By a model that wrote none of them. Its own three fixes have had no second reader.

## Found and fixed

All three are older than the fixes under review. 1 and 2 are violations of P2 within the documented assumption on restores.

| # | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | A removed worker served an old version after a restore | A put that *adds* a joiner landed late, on the restored document. The joiner had just read that document, which erased its lapse, so it held a lease and proved the epoch to the removed workers | Once a joiner has offered itself, no later read undoes a lapse | `TestScriptJoinerOfLatePutProvesNoEpochAfterRestore` |
| 2 | The same, without a late put | The backup had the epoch in which a restarted worker had added itself. As a founder it was exempt from every lapse, and proved that epoch to a worker that had adopted it before its own removal | A founder is exempt only from short lapses. It starts unproven after a store lease without a read, unless it is alone | `TestScriptRemovedFounderProvesNoEpochAfterRestore` |
| 3 | A new local cluster skipped the first store lease on an existing store | `--worker-flag=--store-endpoint=...` replaced the emulator, and the workers still got the `new-store` file | No file if the workers' arguments name a store | `TestWorkersOnAnotherStoreWaitForTheStoreLease` (1.9 s before, over 10 s now) |
| 4 | The manual's assumption said 10 s, and the simulator's restore waits 10.2 s | Clock drift | The manual says 11 s | |

I found 1 and 2 by one question: "one member with a lease" is a proof, so who can hold a lease without having been proven? Only workers that become members
during the lapse. No seed had found either. The first needs a put that is over 10 s late, and the second a backup taken within seconds of a worker's adding itself.

Options for 1:

| Option | Verdict |
|---|---|
| After a lapse of the store lease, any new epoch ends an unproven worker | Not built. After a long store outage, the first proven worker can add a joiner before the others have polled, which would restart the ring |
| A member that was added during the lapse proves nothing | Not built. A second joiner has the first in its first epoch, and passes the proof on |
| The joiner keeps its lapse | Chosen. Such a joiner needs one confirmation. A founder beside dead members gets none, and joins again after 2 s |

**Wrong guess:** that checking the founder at its join is enough. A put response that is 8 s late makes it a member in time, and its settlement timer, which ends the exemption,
then fires after the restore. My first script for that did not catch its mutation: its fault on the others' puts also matched the founder's response, and then the founder left for lack of the store before it got a lease.

## Verdicts

| Change | Verdict | Evidence |
|---|---|---|
| Arbitration waits after a long lapse | Right: it only shortens a lease | Its mutation violates P2 |
| A settlement counts only in a known epoch | Right. A departed worker still trusts any number, but only to end | Its mutation fails the script's assertion |
| A removal after a store lapse ends a worker | Right, but it covered only late puts that remove (1) | Its mutation violates P2 |
| The lease invariant ranks epochs by ID | As strict. Without a restore the order is the same. After one, the undone epochs rank below the new ones, as they must; by number, their leases passed | It still catches mutations of S2, S4, S9 and S13 |
| The restore fault | Adds cases and changes no limit. It shifts the seeds | Every mutation is still caught |
| The script that watches for 5 s | Stricter: the same steps, and the invariant for longer | It catches four mutations, "a member with a later epoch does not confirm" among them |
| Clients ask for the ring every minute | Safe, by reading: the same checks accept the answer, and a client's ring only routes | |
| The `new-store` file | Sound after 3. It counts once, only for epoch 1, and only from the parent, which removes it before it writes `cluster.env` | By reading, and the test of 3 |
| Markers are confirmed ahead of listings | Safe: they stay dirty until a refresh that follows their syncs, whose round compares them again | Both mutations violate P6. I found no interleaving |
| Dirty names under a listed prefix are merged | Safe, by reading: those names are outside the view's extent, so no recall is skipped | |
| A strict page has no dirty names | Confirmed: it bypasses views, and `readResponse` passes no dirty set | By reading |
| The first walk's limit of 100 requests | Stricter than 300 | By reading |
| The delete guard's three refusals | Confirmed | Undoing each fails `TestHistory`, `TestDeletes` and `TestSlowHeadChangesNoVerdict` in turn |
| `test_random_calls_equal_those_on_a_local_file` | As strict for what is still allowed. It avoids only the write that is now refused, and another test asserts that refusal | By reading |
| `TestUploadThatWouldLoseAnnotationsIsRefused`, "denial" | **Weaker**, with the product: without `s3:ListObjectAnnotations`, an append drops annotations and only the worker's log says so. It is a known loss, not a fix | By reading |

## Runs

| Run | Commit | Result |
|---|---|---|
| All 248 mutations, with 300 seeds each | `e634c9b` | 245 caught |
| The other three, with the default number of seeds | `ae1358d` | Caught, by seeds 406, 927 and 5556. No script catches them |
| The 75 mutations of membership, three of them new | `ae1358d` | All caught |
| Seeds 1 to 100,000 | The code of `ae1358d` | No failure |
| 20,000 other seeds, with ten times the weight of restores | `a26377c` | No failure |
| `go test -tags long ./test/simulation` | The code of `ae1358d` | Passes |
| `TestFaults` on real processes, once | `a26377c` | Passes, with 101,827 requests checked |

The three mutations that only seeds catch are "R7 An extended replica lacks the paths that were not granted", "R12 A slice does not start inside a listed common prefix" and
"R14 The last pass ends where the one before did". Each deserves a script.
