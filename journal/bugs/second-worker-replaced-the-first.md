# A second worker with one ID replaced a live one

**Found by** the author of the membership protocol, and once by the fault suite on a slow machine.

**How it showed.** Two workers that started together with one ID took two epochs, the second of which removed the worker that had just joined.
And a member that was silent for 0.8 s was replaced, although the ring would have kept it.

**Cause.** A member kept a queued join after another worker had got that ID. A joiner's timeout for its predecessor was shorter than failure detection.

**Fix.** A member drops a queued join once a new member has its ID, so the joiner probes that member. A joiner that a member with a settled epoch
answers waits for the ring's own silence timeout, 1.2 to 1.4 s. A first attempt with 2 s failed two scripts that give a replacement 1.5 s.
Waiting in an unsettled ring too would prolong the recovery from a crash of all workers.

**Tests.** `TestWorkersThatStartTogetherWithOneIDDoNotFlap` now counts the epochs, and failed without the fix. So did
`TestSecondWorkerWithOneIDWaitsForTheSilenceTimeout`.

**Cost.** If a worker restarts at another address and the ring cannot remove its predecessor, as when most members have failed, it joins up to 0.6 s later.

**By design.** A worker that is silent for that timeout loses its ID to the second, as does the only member after 0.8 s. Until it answers again,
it sends what a crashed one does, and a crashed worker must be replaceable at another address.
