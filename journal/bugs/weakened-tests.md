# Tests were loosened or deleted between 39ab335 and 64f86ac

**Found by** a scan of the history for changed numbers and deleted test names, so the list can be incomplete. A model that wrote none of the changes checked each.

**Cause.** Most followed a new protocol or a documented refusal. Some followed a failed run.

**Method.** Old limits were run in the simulator on the present code. The changes to the audit, `verify`, `bench` and the tests with real processes were read, and their old forms not run, unless a row says otherwise.
The first three restored scripts passed 10 times in a row, and 10 more with the race detector. They run in virtual time, so a busy machine cannot fail them.
One restored assertion, of admission, showed a bug.

**A known issue** here is an old limit that the code cannot meet, as its row shows. The protocol's changes cost those messages, store requests and tenths of a second,
or a documented refusal makes the outcome legal. The README's known issues point to this table for all of them.

| Change | Verdict | Evidence |
|---|---|---|
| Abandoned writes in a partition: one timed-out try per partition is repeated | Restored | No try is repeated, and any timeout fails the test ([tests-fail-when-a-worker-stalls.md](tests-fail-when-a-worker-stalls.md)). |
| The audit accepts ranges of two versions if their endpoint exited in between | Known issue | It now also requires the exit of another worker, since only that loses both records ([guard-records-were-per-endpoint.md](guard-records-were-per-endpoint.md)). One run on three cores had no mixed read in about 2,000, and failed with 136 violations; the 40 printed were of availability. |
| The audit accepts a refused delete after any direct overwrite of the key | Restored | As near as the documented refusal allows. The kept version must be a direct write, of which this client was shown an older version or an omission, at most 3 s before the write or later. It must not have read the new one at that endpoint since. A lost response counts as outdated. Any other refusal of a direct write is now a violation in every phase. Four runs had 63 refusals, and none was needless. A [review](#the-review-of-the-audits-refused-deletes) narrowed it further. |
| The overload audit keeps its open-loop jobs off the mount and the CLI | Restored | A further open-loop job uses both. One run passed, and admission still refused 11,726 calls. |
| `verify` tries a delete three times after a 412 | Known issue, for S3 | A native delete has one attempt again (`TestRefusedNativeDeleteIsNotRepeated`). At an S3 endpoint, one attempt would count the documented refusal as an error, so two needless refusals pass there. Each attempt enters the history, and the audit checks that each refusal had a reason. |
| `bench` reads and deletes again after `ObjectChanged` | Restored | As near as the documented refusal allows: only if the file's latest write was direct, and once. Any other refusal is an error (`TestOnlyOneRefusalOfADirectWriteIsNoError`). |
| Deleted script: a second epoch waits for the first | Restored | `TestScriptSecondEpochWaitsForFirst`. The old steps no longer reach the race, so a drain now follows the removal. It fails if settlement ignores earlier epochs. |
| Deleted script: a slow network gets long leases | Restored | `TestScriptSlowNetworkGetsLongGrants`. It fails without long grants. |
| Deleted script: a LIST from before a takeover does not undo a write | Restored | `TestScriptListFromBeforeMoveDoesNotUndoWrite` had more kinds of move, but no count of HEADs. It has that again. |
| Deleted scripts: a prefix sync across a join, a skipped epoch, a dropped result, slow LISTs | As strict | The same steps are in `TestScriptPrefixSyncOfEarlierEpochReachesJoiner`, `…HolderThatSkipsEpochKeepsWrite`, `…ReadThatConflictsStillSetsFloor` and `…ListingOfSlowStoreFinishes`. The first and third no longer expect a branch of the old protocol. |
| Deleted script: the start of a LIST allows for drift | As strict | `TestScriptAgeOfFloorAllowsForDrift` fails without the allowance for drift. The old script passes with and without it. |
| Takeover after a crash: 1 s instead of 0.8 s | Known issue | The old limit fails at every ring size. |
| Takeover after silence: 2.2 s instead of 1.8 s | Known issue | The old limit fails at every ring size. |
| Links per worker in ring changes: 6 more | Known issue | 300 workers have 12 when idle, 16.3 in a crash and 14.4 in a power loss, against 6, 12 and 12. Only the 14.0 of two joins meet the old 15. |
| Jobs that sync and list: 60 LISTs instead of 30 | Known issue | They take 54. |
| A drifting stampede: 1.6 LISTs per page instead of 1.5 | Known issue | It was a median of five seeds for a time, and has its one seed again since a [fix of the read-ahead](read-ahead-splits-at-false-jump.md). With hashed names, 1 of 15 seeds exceeds 1.6. At `64f86ac`, 3 of 15 did. |
| Messages for one path: 8 to 10 instead of 0 to 4 | Known issue | 300 workers take 6 to 9. The checks of revocations and of each share's order have not returned. |
| The overload test skips the race detector | Restored | With it, the test passed once on three cores and once on two, in 68 and 50 s. |
| The scheduler's capacity tests skip the race detector | As strict | Each runs on one goroutine. All passed once with it, in 72 s. |
| The audit repeats its last read of the store | As strict | A failed read used to leave its key unchecked. No read through the cache is repeated. |
| Attributes that are rewritten within a second, and readers of a mount's open file | Known issue | The first now needs a sync or a marker before it expects the new attributes, as the promise does. The mount's tests were not compared. |
| A crash of a view's holder: 120 HEADs instead of 24 | Known issue | It takes 96. |
| Spread failures with the coordinator: 3.5 s instead of 2.5 s | Known issue | 30 workers take 3.27 s. |
| The failure tests leave out rings of 300 | Restored | They are in the default again, except with `-short`. That takes 90 s of CPU time, and the package passed in 6.5 minutes on two busy cores. |
| The mount's model allows an empty object after the last close of an open that wrote the stored bytes again | Narrowed | The model cannot see an upload of equal bytes. It now allows that only if the file is empty at that close. |
| It allows `EIO` from a close that has stored | Narrowed | The product must fail while the store can apply an earlier attempt (`pending-attempt`). It is now allowed only for an existing file, and the store must hold the content. |
| It allows an exclusive creation whose response is lost to keep failing | Kept | The mount cannot tell that object from another client's. The model requires the refusal and the unchanged object. |
| It requires no upload at the close of a process whose bytes were emptied | Restored | Every close must now store, unless another writer through that open has a close ahead of it. A fork still ends the duty to keep a killed overwrite, which changes nothing: two processes then hold it. |
| The mount's differential test: 2 seeds instead of 4 | Restored | It has 4 seeds again, and passed 4 times in a row with them. That takes about 50 s more. |
| The simulator's race build runs only the short tier | As strict | A seed runs on one goroutine, `TestHitsRunConcurrently` is in that tier, and the other build runs everything. |
| The router outlasts 8 refusals instead of 29 | As strict | Both assertions are unchanged, and the case of only refusals proves that so many exceed the 2 s. |
| A slow worker of a large ring returns after 5 to 15 minutes instead of 45 to 165 s | As strict | The rule was changed on purpose, and the test bounds the new one on both sides. |
| A slow worker leaves within 15 s instead of 7 s | Known issue | It takes 6.0 to 9.4 s, and a ring of two is not tested. The backoff is checked more strictly: no epoch in 2 minutes instead of two. |
| The fault costs call a p99 of 5 ms normal | As strict | It is a printed figure, and never was an assertion. |
| The script of a partial refresh was retimed | As strict | Only the wait for its setup changed, and a new check fails if the interleaving is missed. |
| About 70 tests of standby copies, installs, the pacer and other removed mechanisms | Restored | 82 names are gone. Of the 56 in the simulator, 21 still compile, and none of them broke a promise there. 15 pass: 13 have a successor, and two are restored (`TestScriptListedFileIsReadAsItsViewExpires`, `TestSteadyColdPagesOfLargeRingNeedFewMessages`). Six expect a step of the old protocol. The other 35, and the 26 unit tests, were compared by name or by reading: they test removed code, or were renamed. |
| The check of admission on a saturated worker was deleted with the learned baseline | Restored | It passes with client timeouts. Without them it fails, which is a [known issue](saturated-worker-without-timeouts.md). |
| `rm -r` on a mount, after a listing and then a direct write, was expected to succeed | As strict | The mount cannot tell that from a comparison that missed the file, and now refuses on purpose. `testMissedDirectWrite` requires the refusal, the kept file and success after a read. `testRemovalWithoutCopy` keeps the cases that must succeed. |

## The review of the audit's refused deletes

A model that did not write the tolerance compared it with `docs/clients.md`. It excuses only `ObjectChanged` for a delete of a direct write, and the store must still hold that version.
Two cases were excused without a documented reason, and no longer are:

| Counted as an outdated response | Why that was wrong | Test |
|---|---|---|
| Any 503, and for a listing for every key of its group | It is a complete response without a version. In an overload it excused almost any refusal. | `TestOnlyAnIncompleteResponseIsLost` |
| A read of a later version than the kept one | It cannot have caused the refusal. | `TestRefusedDeleteNeedsAnOutdatedResponse` |

It still excuses a refusal at one endpoint after a read of the new version at another, since each keeps its own record. A run with `-group hot/` had 84 refusals, none needless, and no violation.

## After `64f86ac`

`ebd5931` loosened three tests for the [fix of final attributes](attributes-cached-forever.md). A tester confirmed that each changed by exactly that fix's cost.

| Change | Verdict | Evidence |
|---|---|---|
| A prefix sync may take 2 more messages per other worker, in `TestScaleOfMessagesPerOperation` and the test of small directories | Known issue | The old limits of 24, 10 and 10 apply again to all other messages, and the announcements must number exactly 2 per other worker. The old total cannot return, since any worker can have final attributes: 300 workers take 612 messages instead of 14. |
| A busy block's read on its next holder takes one HEAD instead of none | Known issue | `TestBusyBlockSurvivesItsHolder` requires exactly that HEAD and no GET. A new owner cannot know of the syncs before its time, so it must not show attributes from another worker. |
| The test of a second worker with one ID accepts the loss of that ID after a measured stall of 0.95 s | Known issue | The old form [failed on a legal outcome](tests-fail-when-a-worker-stalls.md#the-second-worker-with-one-id). A reviewer found the new one weaker in two ways. A run that lost the ID checked neither the error nor the status, and now checks both on the process that is left outside. A stall of the test's own process still counts, because its proxies carry the heartbeats, and such a stall alone has cost a worker its ID. That last change has had no review. |
