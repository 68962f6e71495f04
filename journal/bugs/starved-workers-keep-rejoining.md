# Starved workers keep rejoining a large ring (open)

**Found by** the run of d7c622da on 300 real workers.

**Symptom.** Hosts took 55 to 73% of several machines' CPU time. Their workers were removed as silent, and joined again 1 to 6 s later.
One was removed four times in the first 34 s, and was back after 1.7, 4.2, 6.4 and 5.8 s. The cold start had 22 ring changes, and did not reach the full rate in 70 s.
How much of that the changes cost, and how much the slow machines, was not measured.

All 13 removals for silence in the cold start logged `measure=none`, with 43 to 100% of late timers, and **56 to 128% of a core** as `latest_cpu_percent`.

**Cause,** by reading `internal/protocol/membership`. Neither of two rules keeps such a worker out.

- **The stall rule does not apply.** `hasLateTimers` in `stall.go` requires under half a core, and a process with several threads gets more even on such a host.
  So `handleRemoval` suspects no stall, and the worker never leaves as slow, which would keep it out for 512 s.
  Four of the 13 also logged 100% of late timers for their witnesses, which no share can exceed twice. That is the value until a witness has reported, and they had joined under 3 s before.
- **The backoff is made for a small ring.** `countFlap` in `machine.go` counts a removal only within 20 s of the join, and as half if a pause explains it. A longer membership resets the count.
  `Start` then waits 0, 2, 2, 4, 4 and 8 s after consecutive pauses, in a ring of any size. Only `countSlowDrain` allows for what a change costs a ring of over 50.

**Is it new?** No. The test's worker is one of 54, is stopped for 40 ms of every 60, and pauses for 3 s of every 8. These are its removals in a simulated minute, with one seed.

| Commit | It reports 70% of a core | It reports no CPU time |
|---|---|---|
| d893da3a, which has no stall rule and reads no CPU time | | 7 |
| The parent of 9468d713 | 7 | 1 |
| c36ccaf5 | 7 | 6 |

So 9468d713, [the fix for one pause](one-pause-keeps-contended-worker-out.md), brought the rejoins back for a worker with under half a core. None of the 13 had so little, so a revert would not have helped the run.

**The likeliest fix,** not tried. In a ring of over 50, treat a second removal for silence within `slowWorkerRetention` as a departure for slowness, with its rejoin delay, whatever the CPU time.
One pause then still costs nothing. It has to count toward the limit on slow workers, or a fault that pauses many workers twice would keep them all out for nine minutes.

**Test.** `TestKnownIssueStarvedWorkerKeepsRejoining` is the left column, and expects no join after the second removal. There are five.
