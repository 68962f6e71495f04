# A short stall of the store deadlocked a worker's fetches

**Found by** the tester of the data path.

**How it showed.** With 160 cold reads of 4 MiB on a worker of 1 GiB, the store's bodies stalled for 3 s. The worker then
received nothing for 18 s, 31 reads failed with `SlowDown`, and a read of 7 bytes took 16.7 s.

**Cause.** A GET takes the scheduler's body memory, and then the data path's fetch memory for each block. A body that stalled
gave up the first and queued for it again while its reader held the second. Queued GETs took the freed reservations, and waited
for fetch memory.

**Fix.** A body keeps its first request's reservation, of memory and of a connection, until it is closed. A resumption waits only
for the request rates, which depend on no other request.

**Rejected.** Removing the fetch memory: a GET of unknown size reserves only the mean size, so a burst of large bodies after many
small ones would be unbounded. Keeping only the memory: with a low connection limit, GETs that wait for fetch memory can hold
every connection, which is the same cycle.

**Test.** `TestResumedBodyKeepsItsReservation` failed without the fix. In the tester's case, 0 of 160 reads now fail, and the
small read takes 1.1 s.

**Cost.** A body that retries occupies its slot meanwhile, and its resumptions do not adjust the concurrency limits.
