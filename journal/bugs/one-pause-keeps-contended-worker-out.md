# One pause kept a worker on a contended machine out of the ring

**Found by** the tester of the rules on stalls. It was new with them.

**Symptom.** One of four workers was stopped for 40 ms of every 60. It stayed a member, with about 60% of its timers late. One pause of 3 s removed it, and it did not rejoin.
The other three were then killed, and it started no ring until 6 s after the contention had ended, so every request failed.
Without the pause it serves alone. 0.2.0 takes it back after the pause.

**Causes.** `handleRemoval` took 37% of late timers for a stall, which is where one ends, although none had started at 75%. And a slow joiner kept comparing itself with the last reports of dead witnesses.

**Fix.** There are two rules.

- Late timers at a removal only raise a suspicion. The next incarnation samples its timers for 2.4 s, and joins unless it finds a stall at a member's threshold.
  Requiring 75% at the removal fails, because a stall can silence a worker before its window has filled.
- Slowness keeps a joiner out only while a member answers it. Otherwise it takes the ordinary way of a joiner: it probes the ring through the store, and replaces a dead one.

| Real processes, one run each | Before | Now |
|---|---|---|
| Stopped 40 ms of 60: a member 27 s after the pause | No | Yes |
| Its answer 20 s after the others were killed | 503 | 200 |
| Stopped 90 ms of 98, and out as slow: its answer 22 s after the others were killed | 503 | 200 |

Over 100 simulated seeds, the contended worker was back 3.7 to 4.7 s after its removal. The slow one had a settled ring 15.5 to 16.3 s after the others' failure.
**A quarter of those runs took over the 16 s that the script allows;** its own seed does not. A first form waited for 1.4 s of silence instead of 0.6 s, and took 16.3 to 16.7 s at that seed.

**What remains.** A worker does not poll during its rejoin delay, which is up to 9 minutes, so it cannot notice a dead ring in that time.
A worker that is removed during a real stall does not count toward the limit on slow workers.

**Tests.** `TestScriptContendedWorkerRejoinsAfterOnePause`, `TestScriptSlowWorkerStartsARingWhenAllOthersHaveFailed` and `TestScriptSlowWorkerStaysOutOfARingThatAnswersItsJoin`. Each condition of the rules has a mutation that a script catches.
