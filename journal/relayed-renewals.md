# Renewals whose messages do not grow with the ring

## Problem

Every sharer has a replica of nearly every view, so each polled each view server: for renewals, and every 3 s to report its hits. A worker sent 55 poll messages a second in a ring
of 12, 160 in one of 60, and would send 1,000 in one of 1,000. Each message wakes a thread at its receiver, which costs more than a hit does.

## Options

| Option | Messages that a worker sends per second, at 72, 300 and 1,000 workers | |
|---|---|---|
| As before | Up to 165, 300, 1,000 (calculated) | |
| Poll only for renewals, and for all views that are nearly due | 47, 300, 1,000 (calculated) | A renewal must fall between the refresh and the expiry, which are 4.3 s apart, and a large ring already polls only every 2 s. |
| The same, and each server refreshes all its views within 4 s | 6, 25, 83 (calculated) | It still grows, and a server lists at six times its mean rate. |
| Two hops on a grid, without special workers | 45, 90, 175 (calculated) | It grows with √N. |
| **√N relays** | **7 to 8** | Chosen |

A server's *bulletin* has its refreshes of the last 3 s. It is the same for every sharer: it names the owners with an unacknowledged recall, which must ignore it, instead of carrying their recalls (R8).
A relay pulls from its group, then from the other relays, and each member pulls from its relay, all every 0.7 s. Reports of use ride on the same requests in the other direction.

- **Every hop is a pull,** because a receiver bounds a bulletin's age from its own request's start. A push would need the clock echo of the heartbeats.
- **Replies come from memory,** so a dead relay blocks nobody. Three hops take at most 2.1 s of the 4.3 s.
- **The poll remains,** 0.7 s before the expiry. A sharer also sends its reports through the relays only while that server's bulletins arrive. So a failed relay costs the old rate of messages, and no miss.
- A relay sends about 4√N messages per interval: 100 a second at 300 workers, and 180 at 1,000 (calculated).

## Measurements

`go test -tags long ./test/simulation -run MessagesPerWorker -v -peak-workers N`: 100 pages and 60 requests a second for each worker, from 90 to 140 s after a cold start.
A server has only two to three views here, against 100 at the target, so the old rate is below its bound. Heartbeats are 60.3 a second in every run.

| Workers | Renewal messages per worker and second, before | After | All peer messages, before | After |
|---|---|---|---|---|
| 30 | 71.3 | 6.6 | 84.1 | 19.3 |
| 300 | 115.1 | 17.3, of which 7.8 are the relays' | 131.2 | 35.3 |
| 1,000, with 64 pages and 38 requests each | Not run | 13.3, of which 8.2 are the relays' | Not run | 23.8 |

On real processes, with 1.3 million files and 1,333 operations/s each, a worker of 12 sent 55 poll messages a second before. One of 10 sent 5.5 relay and 0.9 poll messages after.
One of 48 sent 157 before, and 7.2 relay and 9 to 12 poll messages after, from 35 to 55 s after a cold start.

## What went wrong

- **The first version saved nothing in the simulator.** A view whose demand is between once and twice its cost is never *proven*, and a sharer reported each use of an unproven view at once. The target's density
  is in that range. Only a watch of under one staleness now does so.
- A test of pinned views then failed. After a restart, nobody reopened a pinned view until its replicas had expired, and the test had passed because their remaining life happened to be short. The pin's keeper now waits 6 s at most.
- My first script for a bulletin's age passed without the rule: the margin for clock drift was longer than the delay. It now holds the bulletin for over 2 s.
- Idle links closed after two minutes, which the polls had prevented. They now stay open, so that a ring change does not start with a handshake for every pair.

## Withdrawals

At 300 workers the rate later measured 20.8, against the test's first limit of 12, because about 95 views were still merged or opened in the 50 s. Two thirds of the polls were
for watches without a replica, and only asked whether the view still existed.

| Change | Renewal messages per worker and second |
|---|---|
| Before | 20.8 |
| A bulletin names the views that its server has withdrawn, by the same condition as a poll's reply (R11) | 14.4 |
| And while bulletins arrive, a watch without a replica is polled only 60 s after its expiry | 10.8 |

The views of listings are left to the polls. The limit is 12 at any size again. With later changes to the cold start, the rate was 9.7.

## What still grows

- A new or withdrawn view costs each sharer a revocation, a recall and a poll for its partition. Those polls are the other 3 messages at 300 workers.
- A home asks each sharer of its directories twice a period: 0.2 messages a second at 30 workers, 1.2 at 300 and 1.8 at 1,000.
- A replica under a long rule is renewed by a poll, once a period for each pair of workers.
- The bytes of the bulletins, and the scan of the watches, are proportional to the views of the whole ring.
