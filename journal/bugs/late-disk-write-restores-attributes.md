# A late disk write restored attributes that a sync had ended

**Found by** the tester of the coherence fixes.

**How it showed.** The disk was frozen during a first read. The store changed a header, the path was synced, and the disk thawed. All 8 files then showed the old header, with no staleness bound.

**Cause.** The sync removed the attributes from both tiers, but the block was not on the disk yet, and the write of its replacement timed out.

**Fix.** Stored attributes count only if their request began after the path's last sync. That time was already kept, per hash of the path, for responses in flight.

**Test.** A case of `TestFinalAttributesEndWithASyncOrANewerResponse` failed without the fix. The tester's script holds.

**A failed first form.** It also ended the attributes of other paths in the same one of 16,384 slots. A tester's 10,000 syncs cost 430 of 1,000 cached files a HEAD, and that probably failed a CI run,
in which a test's cached file was read from the store. A slot now has its path's hash (`TestSyncsOfOtherPathsKeepFinalAttributes`, which failed before).

**What remains.** The old header returns if a late disk write is also followed by the sync of another path in that slot. That has no test.
