# Overlapping listings left an unchanged key uncached

**Found by** `TestLoadOfOverlappingListingsWithFaults`, after [a change of timing](requests-stay-behind-ended-probe.md). It was seen only in the simulator.

**How it showed.** Five workers list one directory from many starts and with many page sizes. In a store pause of 5 s, stats of a few unchanged keys waited until it ended.
The test's own seed had no such stat, so any change of the protocol could fail it by chance. No answer was wrong.

**Cause.** A log of every round, conflict and closed view in four failing seeds showed conflicts with watermarks that were under 150 ms old and had no response.
They belonged to views with common prefixes that another view had just superseded. The withdrawal of such a view freed the snapshots of its watermarks at once, to keep the memory limit.
Each LIST in progress then conflicted on the view's whole range, after its own round had revoked that range everywhere else. [An earlier fix](cached-read-waits-for-paused-store.md#the-fixes) kept
small snapshots against their timer, but not against the withdrawal.

**A wrong guess.** This file said that a fix would change the rule for conflicts. It does not: the watermark only stays as it was while its view was open.

**Fix.** The withdrawal uses the same allowance as the timer, a 64th of the memory limit.

| Seeds 1 to 40, four pauses each | Before | After |
|---|---|---|
| Seeds in which a stat waited | 11 | 0 |
| Reads of the closed loops | 2.35 million | 2.47 million |
| LISTs | 40,569 | 36,565 |
| HEADs | 117,488 | 112,365 |

A snapshot over 1 MiB, or beyond the allowance, is still dropped.

**Test.** `TestOverlappingListingsLeaveNoKeyUncached` is the known issue's test with the same 20 seeds and limit.
