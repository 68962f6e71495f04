# Idle clients multiply a stall

**Found by** the developer of the [backoff](waiting-clients-take-the-ring-down.md), who left two cases open. All runs here had four cores of a machine whose load varied severalfold.

## 3,000 plain clients, three workers on one core

**How it showed.** After a store pause of 12 s, a healthy worker was removed in two runs of five.

**Cause.** A count of the clients' frames showed that 6,000 stats a second became, over five seconds, 35,000 detours, 20,000 cancellations, 12,000 questions for the ring, 8,000 watches and 47,000 pongs.
Every client had credit for 32 failed hedges, whatever its rate, so each stalled call hedged. And calls that are held overlap, so each further write had a ping, whose pong had no hit to share a write with.

**Fix.** A client starts with credit for one hedge, and earns more by prompt answers as before. Unused credit halves every 4 s, down to one hedge. Only a [busy connection](../idle-connections.md) sends pings.
The first version broke the detection of a slow owner, which needs three hedges and has no prompt answer to pay with. So a hedge that shows a slow hit is now repaid too.

**Result.** The detours fell to 6,000, and the cancellations to 1,200. No worker was removed in four runs, and the slowest stat took 2.8 to 3.3 s, against 3.0 to 18 s.

**Still open.** Four runs do not prove a rate of zero. The core was still 83 to 87% busy in the stall, with questions, watches and connections' heartbeats, and membership's messages share the Go run queue with those.
Only a separate path for them would rule out a removal. `TestKnownIssueOverloadThatExhaustsCPULosesThroughput` stands for that.

## 5,000 TLS clients start together

**How it showed.** One `Dial` reached its 30 s.

**Cause.** Each client needed four signatures with RSA-2048, and more for the other seeds that it asks after 200 ms. Most handshakes then took over 2.4 s, after which `Dial` closed them and began others.

**Fix.** Sessions resume, and a seed's connection outlasts a timeout until it is 5 s old. I first kept it for the handshake's whole 10 s, which `TestDialWaitsForBusySeed` rejected.

| Three workers on two cores | Thousands of stats in the first 30 s, of 150 | Slowest `Dial` or stat that had ended, s |
|---|---|---|
| Before | 23, 38, 50 | 25, 29, 27 |
| Resumption, alternating with those | 20, 26, 50 | 30 (two failed `Dial`s), 27, 27 |
| Resumption, later | 2, 27 | 25, 26 |
| Both, alternating with those | 55, 4, 81 | 22, 29, 20 |

Resumption alone did not help here, which I had expected it to: the generators' two cores were probably the limit, since the workers then had idle time. In the runs with 2 and 4 thousand, most clients had not started after 30 s.

**Still open.** [The next step](starting-clients-discard-handshakes.md) found the cause of those runs. Each client still asks three seeds at once, which was not changed, because a paused seed would delay every start.

**Tests.** `TestIdleClientHasCreditForOneHedge`, `TestUnusedHedgeCreditExpires`, `TestOnlyFrequentCallsArePaced`, `TestWorkersWithOnePrivateKeyResumeEachOthersSessions` and `TestDialKeepsASlowHandshake` fail without their fixes.

**Cost.** After a failed hedge, a nearly idle client has no other for up to 4 s.
