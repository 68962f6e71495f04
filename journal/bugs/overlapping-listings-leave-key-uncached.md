# Overlapping listings can leave an unchanged key uncached (open)

**Found by** `TestLoadOfOverlappingListingsWithFaults`, after [a change of timing](requests-stay-behind-ended-probe.md). It was seen only in the simulator.

**How it shows.** Five workers list one directory from many starts and with many page sizes. In a store pause of 5 s, stats of a few unchanged keys wait until it ends.
With seeds 1 to 20 of that test's load, 5 of 80 pauses had such a stat. The test's own seed has none. No answer is wrong.

**Cause, in part.** In the one trace that was read, at least four views of those keys were opening within 0.15 s as the pause began. No holder answered for the keys, so their owners went to the store.
Which revocation left them clean in no view was not traced. [An earlier fix](cached-read-waits-for-paused-store.md#the-fixes) removed one such cause.

**No fix was attempted.** It would change the rule for conflicts, on which safety rests, to remove a delay that needs a paused store.

**Test.** `TestKnownIssueOverlappingListingsLeaveAKeyUncached`.
