# One access key's excess makes admission refuse other keys' calls

**Found by** two reviews of admission, in the unit tests' model, and recorded as left alone in [admission.md](../admission.md).

**How it showed.** 1,000 access keys with one client each had a latency of 5 s. Beside another key's excess, 3,998 of their calls were refused in 40 s.

**Causes.**

- An overflow refused the oldest call of any key, and then every call that had waited 4 s.
- It also made the store scheduler shed every key's backlog in that top-level prefix.
- `getCreditedFlows` compared a key's backlog with twice the mean of all keys, itself included. With two keys that is never exceeded, so one key's own
  backlog also reordered calls between keys.

**Fix.** A key with under an eighth of the busiest key's backlog is spared both refusals. `RecordExcess` names the key. The mean leaves the key itself out.

**A first attempt** compared the current queue lengths for the 4 s rule too. It still refused 120 calls, once the excess had drained to a few calls. The rule now
compares a key's longest queue with the backlog at the time of the shedding.

**Tests.** `TestExcessOfOneAccessKeyRefusesNoCallOfOthers` (2,036 refusals without the fix, none with it) and
`TestBacklogOfOneOfTwoAccessKeysDoesNotReorderTheKeys`, which both failed before. `TestBacklogIsShedOnlyAfterAnExcessOfItsAccessKeyAndPrefix` has a new case for another key.

**Cost.** A small key's call can wait 18 s instead of 4 s. [admission-stays-at-its-minimum.md](admission-stays-at-its-minimum.md) has the benchmark.
