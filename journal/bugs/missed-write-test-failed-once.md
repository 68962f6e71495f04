# The test of a missed direct write failed once (not traced)

**Found by** a run of the checks beside other jobs, at c36ccaf5. In `TestNamespace/missed-direct-write`, `rm -r` succeeded after `mv *`, where the test expects `EBUSY`.

There are two readings. If the cached listing was revoked before the shell expanded `*`, then `mv` took the direct write too, and the removal was right. Otherwise a file was deleted that nobody had copied.
The test's output did not tell them apart.

| That case in a loop, in six processes for each commit | Runs | `rm -r` succeeded, and the file had been moved | It succeeded without a copy |
|---|---|---|---|
| d893da3a, alone | 3,618 | 0 | 0 |
| 3554c3dd, alone | 3,654 | 0 | 0 |
| d893da3a, half of them beside a prefix sync, and half beside 40 misses | 2,657 | 145, all beside a sync | 0 |
| 3554c3dd, the same | 2,657 | 136, all beside a sync | 0 |

So a revocation gives the symptom without a loss, on both commits. **What revoked the listing in the failed run, if anything, is unknown.** The guess was a range-sync view, as in [the test of a tree walk](tree-walk-test-counts-a-revocation.md),
but the misses did not reproduce it. The assertion is unchanged, and its message now lists the copies.
