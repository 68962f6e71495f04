# One pause keeps a worker on a contended machine out of the ring (open)

**Found by** the tester of the rules on stalls. It is new with them.

**Symptom.** One of four workers was stopped for 40 ms of every 60. It stayed a member, with about 60% of its timers late. One pause of 3 s removed it, and it did not rejoin.
The other three were then killed, and it started no ring until 6 s after the contention had ended, so every request failed.
Without the pause it serves alone. 0.2.0 takes it back after the pause.

**Cause.** `handleRemoval` compares the late timers with `stallEndPercent` (37), although no stall has started (75). Such a worker does not count toward the limit on slow workers.
As a joiner, it keeps comparing itself with the last reports of its witnesses, also once they are dead.

**Test.** `TestKnownIssueOnePauseKeepsAContendedWorkerOut` shows the first part.
