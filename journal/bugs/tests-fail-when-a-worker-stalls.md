# Three tests fail when a worker stalls for a second

**Found by** runs that stopped single processes on purpose, and by one CI run with the race detector. Each was seen once. Open.

| Test | Effect of the stall |
|---|---|
| `TestPreloadPinAndEvict` | The worker is removed, so the store serves its blocks again and the exact byte counts fail |
| `TestFaults`, second worker with one ID | The ring removes the silent worker, and the second takes its ID |
| `TestAbandonedWrites` | A write times out before the worker accepts it. The test still repeats one such try |

**Cause.** These tests need a worker that stays in the ring, and the product removes one that is silent for about a second. Each outcome is the product's right answer to the stall.

**Not built.** Failing the writes of the ring document during the test would prevent the removal, but would also hide a removal that the product had caused, or a wrong replacement.
Longer timeouts for tests would test another product.

**Runs.** On 32 cores with a load average near 80, the first passed 6 of 6 times and the second 1 of 1. The third passed 3 of 3 with the race detector, and never repeated a try.
