# When a slow worker should leave

In the [run of 300 workers](many-machines.md#the-full-rate), a stalled machine stayed, while 22 workers left without a fault and seven during a zone's recovery.
The logs named no cause. The rules below have since had [one run on 300 real workers](#on-300-real-workers).

## When a departure pays

All of this is calculated. 30,000 callers at 1.2 million operations/s have about 20,000 to spare, and a worker gets 4,000 operations a second.

| Case | If it stays | If it leaves |
|---|---|---|
| Its answers take 0.5 s longer, and its queue does not grow | It holds 2,000 callers, which the ring can spare | Every survivor extends a replica of every view: about 5 core-s each, whether one worker or a zone has left |
| It is stopped 96% of the time, and has 0.16 of the 0.45 cores that it needs | Each of a machine's two workers holds 2,600 more callers every second, so none is left after 4 s | The same, once |
| It is k times slower, and a recovery gives everyone the work W | It finishes after kW | W starts again everywhere, and the next slowest worker is then in the same position |

So a departure pays only if the queue would grow without end. The last row would also explain a change every 14 s: each departure causes the next backlog.

## The rules

**A stall.** Three quarters of the last 32 timers were over 10 ms late, that is twice the witnesses' share, and the process got under half a core. A member of a ring of over 50 offers
to leave at once, and others after 6 s. The timers are those that already sampled the longest delay. All offers within the limit now share an epoch.

**A delay that work explains removes nobody.** The old rule compared waits, and a wait is no measure of speed: at equal load, a worker that is a tenth slower can wait a thousand times as long.
It also reported a witness's backlog under 500 ms as none. The time for which the event queue is busy is proportional to both work and slowness, so a backlog now counts only if that is five times
the witnesses' and the process gets under one core. With a whole core, the worker has more work than others, which a departure would only move. Once the witnesses are 20% busy, only a stall or the disk counts.
The queue was 1 to 5% busy in the steady state of 54 real workers, and the witnesses' 25% in a cold start of six.

**Logs.** Each change of the ring, and each change of a worker's verdict, is [logged with its values](../docs/operations/troubleshooting.md#why-the-ring-has-changed).

## Results

54 real workers on 18 cores of an idle machine of 32, at 100,000 operations/s, with one stopped for 96 ms of every 100. The runs alternated, beside a second cluster on other cores.
They had the stall rule as it is, and an earlier form of the rule on busy witnesses.

```sh
ringcache bench faults --workers 54 --worker-cores 0-17 --load-cores 18-23 --files 27000000 --rate 100000 --ramp 30s --phases steady:4s,slow:20s
```

| | dde6a0ce | Now |
|---|---|---|
| The worker logs its removal after, s | 6.9, 6.9, 9.2 | 1.7, 2.0, 2.1 |
| Worst five seconds, % | 75, 85, 95 | 75, 80, 98 |
| Slowest request, s | 2.6, 1.2, 0.5 | 1.5, 1.5, 0.3 |
| Other departures, with the cold start | 0 | 0 |

**The rate did not gain here.** The old rule needs no help on a network without jitter, and one stalled worker cost this ring about as much as its departure, probably because clients route around it.

Two workers were also stalled together for 16 s, among 54 on three shared cores at 10,000 operations/s, in three runs of the final rules. Both were out after 2.0 to 2.2 s, and neither rejoined.
They took two epochs, 0.3 to 0.6 s apart, because their offers did not arrive together. The worst five seconds were 94, 72 and 78%, so **two runs missed the goal of 80%.**
That cluster had little spare CPU time for a ring change. The cause was not traced, and the old build was not run beside it.

In the simulator, 54 workers had a round trip with a p99 of about 55 ms, and a fifth of them were paused a third of the time. Two stalled workers were both out after 1.5 to 1.9 s, in 30 seeds. Under such jitter the old rule kept them.
This is how many of seven paused workers among 70 left as slow within five minutes. The simulated workers report no CPU time, so the half core protects none of them.

| Share of the time paused | Mean pause: 15 ms | 30 ms | 60 ms | 100 ms |
|---|---|---|---|---|
| 33% | 0 | 0 | 0 | 0 |
| 47% | 0 | 0 | 1 | 2 |
| 60% | 0 | 1 | 7 | 7 |

## On 300 real workers

One run of 789fd20a, at 1.2 million operations/s.

| Goal | Before | Now |
|---|---|---|
| A stalled machine is out within 3 s | It stayed | Its two workers were out after 2.0 and 2.5 s |
| Its worst five seconds are at 80% | | 99%. The worst second was 96%, and no operation failed. |
| No other worker leaves after a zone's loss | 7 left | None. All 100 of the zone left in one epoch, after 1.2 s. |
| No ring change without a cause | 22 workers left | All 30 epochs followed a planned fault, drain or start. None was in the cold start or the 300 steady seconds. |

These are the logged verdicts. The ranges are over the lines of the log, which has one for each change of a verdict.

| Workers | Verdict | Late timers, % | CPU, % of a core | Taken by the host, % |
|---|---|---|---|---|
| The two stalled ones, at their offers | `stall` | 75 and 81 | 24 and 19 | 0.5 |
| Three survivors of the zone's loss | `load` | 34 to 53 | 106 to 182 | 5 to 8 |
| Three on contended hosts, later | `load` | 3 to 65 | 27 to 108 | 51 to 63 |

The survivors' machines were 7 to 17% idle, so their own work delayed them, and one had a backlog of 1.1 s. That supports the guess about the seven of the earlier run, without proving it.

What the run leaves open:

- **The margin on a contended host is small.** Its workers logged up to 65% of late timers, and at other times under half a core. A host that takes somewhat more than 63% would probably remove them.
- **The stalled workers stayed out for the remaining 230 s, but the rejoin delay of 512 s alone ensures that.** A joiner's own check has not run at this size.
- **The stalled machine took two epochs,** 0.5 s apart, and so did the killed tenth: 29 workers, and one more after 0.34 s. The tenth's worst five seconds were 77%. The second epoch's share of that was not measured.

### One worker that stayed stopped the ring

The rate fell from 103% to 24% between 50 and 60 s after the zone's loss, without any epoch, and never recovered. One of the three survivors above had taken on 88 views that it could not refresh.
Its verdict was `load` for the last 130 s of the run, although the other machines were 60% idle for most of them. **So the goal of no departure was met at the price of the ring.**
My first reading cleared membership, because the fullest worker held only five times the median's calls. But the callers waited at the other workers, for this one. The workers' metrics showed that.

Three exemptions each kept it: it was saturated, it got over one core, and its witnesses were busy. The last is always true at this size, where they were 28 to 57% busy outside any recovery, and not 1 to 5% as among 54 workers.

**Work now explains a delay only for a time:** 20 s in a row for a worker that is saturated or has a backlog, and 40 s for any other. The delay must be five times the witnesses' throughout, so a recovery that delays all counts for nothing.
The rule uses the verdict and not the backlog alone, since that worker's only logged line had long round trips and no backlog.

| In the run's log | `load` lasted for | Under the new rule, on paper |
|---|---|---|
| The worker that stopped the ring | 130 s, from second 510 | Leaves at second 530. The fall began at 531. |
| The other worker of its machine | 39 s, from second 508 | Leaves at second 528 |
| The third survivor | 13 s | Stays |
| Three on contended hosts | At most 14 s | Stay |

The limits were chosen with this log and the existing scripts in view. The rule has run only in the simulator: `TestScriptLoadExplainsNoLastingDelay` fails without it.
Its cost is that such a run has two departures after a zone's loss, and that a worker whose load would saturate any other passes that on, up to the limit on slow workers.

## What failed, and what is open

- **No real process reproduced a departure for a backlog, so that it caused the 22 and the seven is still a guess.** No worker left in these runs, and none of the new build logged a delay:
  five of 15 workers on one core during a zone's loss, with views of three pages (three runs of each build); one of nine stopped for 7 ms of every 9 in a cold start under 6,000 callers (one of each);
  and for 8 or 9 ms at a time in a steady phase (new build). A stopped process probably keeps its backlog in its sockets. The rules on backlogs have run only in the simulator, on scripted measurements.
- **The stall rule can remove a worker during a cold start.** One of six workers shared a core with twelve busy loops. It got 19% of a core, had 84% late timers, and left after 20 s, whereas the old build kept it.
  The mean rate was 53% against 48%, in one run each. But its witnesses shared two cores, and it was only 2.6 times as busy as they were. An exemption in a busy ring was not built:
  it could keep the second worker of a stalled machine, once the first has left.
- **A cost:** a worker with packet loss or a backlog stays for 20 to 40 s longer while the ring is busy.
- **The first form compared the busy time of the last 12 s.** On paper, a worker that is three times slower then leaves 15 s into a recovery of 5.5 s, when its witnesses' window has forgotten it. They now report their peak of 32 s.
- **The first prototype** left at 60% of late timers, without regard to CPU time. A survivor that its own recovery saturates has late timers too.
- **The older measure of the longest delay stays.** Late timers show neither packet loss nor a disk, and the joiner's grace period stays because only a joiner is busy after a join.

## A zone in one epoch

Nothing was changed. 150 simulated workers had the jitter above, and six seeds for each cell, which counts the runs with a second epoch.

| The zone's failures are spread over | Killed | Silent |
|---|---|---|
| 0 | 0 | 0 |
| 100 ms | 4 | 0 |
| 300 ms | 6 | 1 |

The second epoch came 0.15 to 0.28 s after the first. A coordinator cannot know that more workers are about to fail, and a wait for them would add to every takeover.

`TestKnownIssueSpreadFailuresExceedTheTakeoverTime` (3.3 s) and `TestKnownIssuePrematureRemovalsDelayTheNextTakeover` (5.9 s) still fail, and no fix was tried. The second conflicts with `TestOverloadedRingBacksOff`:
after a minute of pauses of 1 to 4 s, one requires the removal of a worker that has been silent for 2 s, and the other forbids most such removals.
