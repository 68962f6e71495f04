# Two slow workers stay in a ring of up to five

**Found by** the tester of pacing, offered views and slow departures. **Open.** The rule is the same in 0.2.0.

**How it showed.** Two of five workers shared a core with 20 busy loops, in a ring with 2 million files. Neither had a verdict for a minute, the rate was 52 to 76%, and one lookup took 52 s.
Two workers that were stopped 90% of the time also both stayed for 40 s, as they did at `d893da3a`. One such worker alone left after 6 s.

**Cause.** A worker compares itself with the upper quartile of its witnesses (`getUpperQuartile`). Of up to four values that is the maximum, which here is the other slow worker.

**Tried.** With the index `min(n*3/4, max(n-2, n/2))` one of the two left in one real run, and the simulator's scripts of slowness passed. The seeds and the long tests were not run with it.

**Test.** `TestKnownIssueTwoStalledWorkersStayInASmallRing`.
