# Pacing the read-ahead

## Problem

In `listing-pressure`, another prefix's hits went from a p99 of 0.56 to 27 ms. Three workers, the emulator and the generator
shared 8 cores of a 32-core guest with other load, as in every run here. The listings took all 8 for 11 s, at 1,786 pages/s.
A third of a worker's profile was events, of which 30% converted keys to `big.Int`, and a quarter was parsing. Each worker
collected garbage about once a second, for 20 to 84 ms.

## Attempts

Single runs of 12 to 40 s, each on top of the last. The changes within one row were not timed apart.

| Change | p99 alone, ms | Beside listings, ms |
|---|---|---|
| None | 0.56 | 27.3 |
| Speculative LISTs spaced by ten times a parse; a task limit that follows their wait; keys converted by machine words | 1.64, 3.09, 0.36 | 2.10, 1.79, 2.61 |
| `sched_yield` every 200 parsed entries | 0.51 | 0.65 |
| Workers on 5 cores, the emulator on 1 and the generator on 2 (rejected; the host also took more time from that run) | 0.43 | 1.39 |

The first two runs of the second row had a ratio under 2 only because their baselines were disturbed.

**The lock was a wrong guess, at least once LISTs were paced.** A scratch build recorded five times for each stat. The share of
stats that spent over 0.5 ms in each step:

| Step | Paced | Paced, with yields |
|---|---|---|
| From its due time until the generator starts it | 6.5% | 0.26% |
| Until the worker reads it | 5.1% | 0.15% |
| The lookup, with the lock | 0.32% | 0.02% |
| Until the caller has the response | 3.9% | 0.17% |

A `perf` trace showed woken threads queued behind running ones, mostly workers', while the cores were 69% idle. So a second lock
for the state that hits read was not built. The two runs were minutes apart, and other load was recorded only in the second.

Pacing costs throughput: 32 listings get about 600 to 750 pages/s instead of 1,786. So a worker paces only within a second of a hit.
Refreshes and LISTs for which a client waits are never paced.

## Open: a very scarce scheduler

I gave the planner's model a scheduler of 25 pages/s. A listing of 2,000 pages then took 167 s instead of 80, and some views were
over two minutes old when they were read, so real ones would have been listed again. The fixed limit of 320 tasks took 89 s, with
ages of 85 s and waits of 24 to 38 s, which the real scheduler would shed. Bounding the window by what the tasks can
list in the lead gave 154 to 158 s, and was dropped. The model also delays the client's own LISTs and charges a view's pages at
once, unlike the real scheduler, so the size of the effect is not established. Clients that stop early also waste what was listed
ahead: runs cut off after 12 and 20 s had 2.0 and 1.7 to 1.8 LISTs per delivered page.

## The ingest

`scarce-budget --phases ingest` had reached 0.40 to 0.72 of its unconstrained rate. I expected starved refreshes. But two runs were at
their full rate after about 20 s, with p99 near 10 ms in every later second, and ended at 0.81 (`cff9293`, 8 cores) and 0.78 (6 cores).
The generator limits the rate. In the second run it had 3.2 cores during the ingest and 4.2 afterwards, because the emulator
took 0.8 for the PUTs. So the ratio measures the CPU that the ingest leaves, and nothing was changed for it. The 0.40 was not reproduced.
Its reference of 871,000/s was far above the others, and single unconstrained seconds here varied from 533,000 to 787,000.

## Runs at `4434cd1`

Seeds 701, 702 and 703, on 8 cores. No run changed the ring.

| Figure | Runs |
|---|---|
| `listing-pressure`, LISTs per page | 1.11 in each, at 788, 721 and 680 pages/s |
| p99 alone, ms | 0.40, 0.39, 1.34 (disturbed by other load) |
| p99 beside the listings, ms | 0.98, 1.17, 1.34: ratios of **2.42, 3.03** and 0.99 |
| `scarce-budget`, ingest | 0.84, 0.88, 0.92 |
| `scarce-budget`, limit-350; the first two on 4 cores | 1.38, 1.13, 1.07, with 1, 0 and 5 failed stats |
| `mix --duration 60s` on 4 cores, two seeds: requests per 1,000 | 5.29, 4.75; `cff9293` beside it had 5.32, 5.47 |
| p99, ms | 0.68, 0.56; against 0.73, 0.56 |
| Operations per CPU-second | 12,975, 13,131; against 12,713, 13,276 |

The target of twice the p99 is still missed. Seconds in which the host took almost no time from the guest had 0.5 to 0.8 ms, and most of
those with 10% of a core or more had 1 ms or more. A run with the dropped bound on the window had 0.48 and 0.97 ms.
