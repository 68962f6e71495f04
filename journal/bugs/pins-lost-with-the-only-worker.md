# Replacing the only worker lost the pins

**Found by** the tester of the operator's tools.

**How it showed.** After a new worker was ready and the old one had drained, `ringcache pin` listed nothing: 13 of 16 replacements.

**Cause.** Pins spread only by one exchange a second with a random member, which could be the worker itself, and none at all in a
ring of one. A drain did not pass them on.

**Fix.** A drain exchanges the pins with every member before it returns. The periodic exchange picks another worker.

**Test.** `TestDrainOfTheOnlyWorkerWithThePinsKeepsThem` failed in 4 of 4 runs without the fix. The tester's case now loses them in 0 of 8.

**Cost.** If there are pins and a member does not answer, the drain takes at least 5 s.
