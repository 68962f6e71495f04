# A late disk write restored attributes that a sync had ended

**Found by** the tester of the coherence fixes.

**How it showed.** The disk was frozen during a first read. The store changed a header, the path was synced, and the disk thawed. All 8 files then showed the old header, with no staleness bound.

**Cause.** The sync removed the attributes from both tiers, but the block was not on the disk yet, and the write of its replacement timed out.

**First fix.** Stored attributes count only if their request began after the path's last sync. That time was already kept, per hash of the path, for responses in flight.

**Test.** A case of `TestFinalAttributesEndWithASyncOrANewerResponse` failed without the fix. The tester's script holds.

**A failed first form.** It also ended the attributes of other paths in the same one of 16,384 slots. A tester's 10,000 syncs cost 430 of 1,000 cached files a HEAD, and that probably failed a CI run,
in which a test's cached file was read from the store. A slot now has its path's hash (`TestSyncsOfOtherPathsKeepFinalAttributes`, which failed before).

With that, the old header returned if a late disk write was also followed by the sync of another path in that slot.

**The cause of the CI failure.** `TestHealthyCluster` was run on the first form with 16 slots in place of 16,384. In two runs 19 cases failed, and `MoveKeepsUnreadVersion` did so in both, with the
message of the CI run. With the fix below and 16 slots, four runs passed. So a collision gives that failure. The CI run has no record of its slots, so this does not exclude another cause.

**Fix.** Whether a record's attributes count is now a flag in its index entry. A sync clears it in both tiers, with no disk operation, so the replacement block, its timeout and the table of hashes are gone.
A record gets the flag under the index's lock, once it has been written, unless its slot's last sync followed its store request. A copy from the disk to memory takes the flag of its source.

**Tests.** The case "same sync, and one of a path with an equal slot" of `TestFinalAttributesEndWithASyncOrANewerResponse` failed without the fix. `TestHungWriteDoesNotRestoreEndedAttributes` and
`TestCopyToMemoryHasAttributesUnlessThoseOfItsKeyHaveEnded` use the new interface, and were not run without it. The tester's script holds, and its reads and syncs on the frozen disk take 0.5 s.

Another tester showed the remainder with 9,000 PUTs of other keys, after which 3 of 8 files had the old header. That script holds too.

**Cost.** A collision costs a HEAD only if the other path is synced between the store request and the write, or before a `preload` retains a block that was not admitted. The flag fits in the entry's padding.
