# One access key's large cold reads failed another's small reads

**Found by** the tester of overloads.

**How it showed.** 80 clients of one key read cold objects of 8 MiB over a saturated link. Another key read 100 cold objects of
4 KiB a second. Its median rose from 23 ms to between 2 and 6.5 s, and 28 to 46% of its reads failed with `SlowDown`.

**Cause.** The gate of body memory gave access keys equal turns. A large body kept its buffer for over a second and a small one for
20 ms, so the small reads got only as many turns as large ones ended.

**Fix.** Freed memory goes to the waiting access key that holds the fewest bytes. Charging by size would not work: the first GET
of a cold object has no known size.

**Test.** `TestFreedBodyMemoryGoesToTheAccessKeyThatHoldsLeast` failed without the fix. In the tester's case, 0 of 3,977 small
reads now fail.

**Cost.** Each dispatch at that gate compares the waiting access keys. Reads of one access key still take equal turns.
