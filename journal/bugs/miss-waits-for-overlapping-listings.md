# A miss waited for one listing after another, and then for a takeover

**Found by** `TestLongRun`, in a build that logged the steps of each slow read. A GET took 2.26 s after a kill. The limit is 2 s.

**How it showed.** The GET had waited 1.0 s for views before the kill. Its second lookup then waited 1.2 s, for views whose rounds the takeover held up.
The takeover itself took 0.85 s, as usual. Pages had the same waits for their dirty names, and took up to 1.97 s.

**Cause.** A miss waited up to 1 s for the views of its path, and 0.23 s more after its registration and after its HEAD. That suits range sync, which opens a view
for many misses. But 563 of 576 finished waits in one trace were for the views of listings. Overlapping listings keep replacing each other's views, so a miss
waited for several in turn, and often read the store after all.

**Fix.** A holder keeps a miss waiting for a listing's view for 0.25 s at most, which is about one LIST. A miss that has waited 0.12 s and has had no answer from one
holder still asks the holders of other listings, but does not wait for them. Both times grow in a congested ring, and follow the staleness bound.

| Traced runs of "empty disk", on 12 cores | Kills | Slowest read of each: mean, maximum |
|---|---|---|
| The first failed attempt, which changed hardly any wait | 6 | 1.51 s, 1.61 s |
| The owner gives up on a listing's holder after 0.25 s | 9 | 1.44 s, 1.72 s |
| The same, and after 0.06 s for the dirty names of a page | 12 | 1.40 s, 1.70 s |
| The fix | 12 | 1.32 s, 1.45 s |

**Failed attempts.** The first shortened the wait only where no range-sync view has the path, but one had nearly every path. The next two cannot tell a holder that waits
for its LIST from one that is short of CPU time, so a short stall would have turned hits in a view into HEADs.

**Tests.** `TestScriptMissWaitsBrieflyForAnotherClientsListing` took 1.0 s without the fix, and `TestScriptMissDoesNotWaitForALaterListing` failed without its second part.

**Cost.** A miss takes a HEAD if a listing's view needs over 0.25 s. In 48 seeds of the simulator's overlapping listings, HEADs and LISTs were unchanged without a fault,
and rose by 4% and 3% in the 4 s after a crash.

**What remains.** A page can take 0.8 s before a crash. If its directory's home is the one that crashes, it needs another LIST after the takeover. By the traces, that can
add up to just over 2 s. The manual allows a busy directory that second.
