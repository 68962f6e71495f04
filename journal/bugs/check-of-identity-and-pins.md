# Check of cluster identity, the proof of an epoch, and pins

By a model that did not write them. It ran real workers, gateways, a mount and the Python client, and gave the simulator a restore fault.

## Found and fixed

| # | Symptom | Cause | In `e32fee3` | Fix | Test |
|---|---|---|---|---|---|
| 1 | A removed majority served an old version under a restored document, while the minority ran | A majority proves a short lapse, and the 2 s wait for an arbitration lease was deleted | **No** | The wait is back | `TestScriptRemovedMajorityServesNoOldVersionWhileTheMinorityRuns` |
| 2 | After a restore, new epochs settled at once, beside older leases | A joiner kept "epoch 9 is settled" from the undone history, and the numbers were used again | Same code | A settlement counts only in an epoch that is known by its ID | `TestScriptSettlementOfUndoneEpochDoesNotCount` |
| 3 | Removed workers served an old version, within the assumption | Their put from before the lapse landed on the restored document, and removed the member that would not confirm. "All members" then did | Wrong without the put too | After a lapse of the store lease, a removal ends an unproven worker | `TestScriptRemovedWorkersServeNoOldVersionAfterLatePutOfOne` |
| 4 | After a rolling restart on empty disks, the next restart of the ring stranded the mount, Python and three of four gateways, although it kept the disks | No request of theirs had failed, so they knew only the first directories | No | A client asks for the ring every minute | `TestIdleRouterFollowsRestartAfterReplacementOfEveryDisk` |
| 5 | A stranded mount logged only "context deadline exceeded" | Its deadline precedes the router's timeout | | The deadline's error has the reason | `TestDeadlineNamesTheRefusedCluster` |
| 6 | Three `pin` commands in a store outage: two failed after 54 s, and one had not after 90 s | Ten attempts each, one command at a time | No | 30 s in all | `TestConcurrentUpdatesFailWithinOneTimeoutOfASilentStore` |
| 7 | `policy.json` with a byte order mark: "invalid character 'ï'" | | No | Accepted, also in UTF-16 | `TestDocumentSavedByAnEditorKeepsItsRules` |
| 8 | After a rollback and a second upgrade, a pin was missing and an old one was back | `policy.json` outlived the rollback | No | The rollback deletes it | By hand |
| 9 | By reading: a worker that is started by hand on the directory of an interrupted `up` can skip the store lease, on any store | The `new-store` file was unconditional | No | It names the parent process | `TestNewStoreFileCountsOnceAndOnlyFromTheParentProcess` |

The random fault found 2 (seed 103 of the first 1,000) and 3 (1 of 12,000 seeds with six times its weight). It restores only within the assumption, so a sweep tests
that sentence. After the fixes, 30,000 ordinary seeds and 42,000 with that weight had no failure. The fault suite and `TestUpgrade` against `e32fee3` pass.

For 4, two other options lost. A refresh at each reconnect misses a client whose idle connections have closed. A list of earlier branches in each data directory would
follow a disk that left long ago into another cluster. A client can still be stranded if every disk is replaced and the ring restarts within one minute.

The wait of fix 1 hid the mutation "a member with a later epoch does not confirm", whose script watched for only 1.5 s. It now watches for 5 s.

**Wrong guess:** that adding to a lease's expiry is safe. It is the largest integer without witnesses, so every joiner lost its arbitration lease, and three takeover tests failed.

## Is the wider assumption of W16 acceptable?

Simulated runs, of 20, that broke a promise or the lease invariant. A majority is removed, and the restore follows at once.

| The majority of 3, 5 and 9 is | The minority | `e32fee3` | As written | Now |
|---|---|---|---|---|
| Paused and cut off | Runs | 0, 0, 0 | **20, 20, 20** | 0, 0, 0 |
| Cut off, also from the store | Runs | 0, 2, 0 | **17, 19, 20** | 0, 2, 2 |
| The same, of 150 | Runs | 0, 13, 17 | | 0, 14, 23 |
| Paused and cut off | Crashes | 20, 20, 20 | 20, 20, 20 | 20, 20, 20 |

So "`e32fee3` was wrong in that case too" held only for a minority that crashes. With fix 1 no case is left that only this release gets wrong; I did not trace the remaining runs of the
second row. The clause could go if an epoch settled early only with the acknowledgments of half the ring. The loss of two workers of three would then always take a store lease, which costs far more
often than a restore comes within 10 s of that loss. **Accepted.**

Fix 1 costs no takeover time. With a third of 3, 9 or 30 workers crashing in a store outage of 1, 3 or 6 s, the medians of 20 seeds are within 0.04 s of those of `e32fee3`.

## Is the cold restart the least that safety needs?

The store lease is: a worker with an undone epoch can hold its lease that long, unseen. The 2 s before it are for a peer's proof, and a ring of one has no peer. It now skips them:
its first read after a pause of 12 s took 10.5 s instead of 13.5 s. The rest is the price that the design chose for rings of under three.

## Assumptions

| Row | Verdict | Reason |
|---|---|---|
| L22, replaced store | Confirmed | A copy has every token and ETag, and a check and its write can use different connections |
| W15 | Confirmed | With both clocks stopped, nothing local differs. A strict read is the round trip that could tell |
| W16 | Confirmed after fixes 1 to 3 | It was untrue before: 2 and 3 lie within it. [assumptions.md](../assumptions.md) held that its 10 s cover a put in flight |
| W19 | Confirmed | The store is the only source of a direct write and its time |
| L18, tagging | Confirmed, by reading | Tagging changes neither the ETag nor Last-Modified, and has no condition. The cache refuses `PUT ?tagging`, and reads the tags at the upload, not at the open |

`docs/consistency.md` states each. Its table of costs omitted the pause of a ring of one and the loss of half of a larger ring, and now has them.

## Changed fault tests

| Test | Verdict |
|---|---|
| `TestUpgrade` | As strict. Old clients must be refused, which the handshake's rule demands, and pins are checked too |
| The three restore tests, now `proof_script_test.go` | Stricter, except that no case had a live minority (1) or a late put of one of two workers (3) |
| `TestScriptStoreEndpointChangesWithAllMembers` | Same limit. Distinct endpoints are now refused, and that is tested on real processes |
| Two scripts of origins, `TestRouterWithoutBranch…`, `TestRouterRefusesEarlierRelease`, `rules_test.go`, the earlier gateway's known issue | Their code is gone, and each refusal that replaces it has a test |
| Router tests with a known directory, `TestWorkersFollowReplacedPeerSecret` | As strict under D4. They set the directory by hand, which hid 4 |
| Three S2 scripts; `--store-name` in proxies; `partition_test.go`; `TestDiskTimeoutBoundsOneOperation` | Added assertions, or mechanical. No limit or load changed |
| Three tests deleted as assumptions | They could never pass |

## What held

- **Upgrade and rollback**, with both old binaries: 41 objects with their metadata, the disk tier, and three pins files of which one had missed an unpin and started first.
- **Mixed releases** name both versions. A running `e32fee3` gateway names only the new one, and the worker's log both.
- **A rolling restart on empty disks** failed none of a writer's requests. A full restart on new disks refuses every client after 30 s, with the remedy.
- **Pins:** 40 concurrent commands lost none. CRLF and letter case work. An unknown field, truncation or an empty object is named and never overwritten, and running workers keep their pins.
- **Restores with one or two of three workers paused** returned no old version. Real sockets deliver the removal at once, so 1 needs a partition too.
- **The lease's timeouts** have their old values, and the store lease is a constant that no flag reaches.
