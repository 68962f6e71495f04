# Waiting clients take the ring down

**Found by** the tester of limits. A reviewer traced the causes, and tried a first version of the fix.

**How it showed.** Three workers on two cores served 1,000 TLS clients with a tenth of their CPU time. After a store pause of 12 s, or if the clients started
together, the ring answered 0 or 1 stats a second until the run ended, and removed its workers 9 to 12 times. One client's 4,000 concurrent Puts did the same.
Without TLS it took 3,000 clients and one core.

**Cause.** A waiting client cost more than a served one, so the fault fed itself.

- Retries, hedges, probes and questions for the ring had fixed rates of 5 or 10 a second. Each question could also dial a seed.
- A client closed a silent connection after 1.4 s and a handshake after 2.4 s, and dialed again. Each concurrent write dialed too.
- A worker ran every handshake at once, ahead of its own heartbeats, and finished most after their clients had left.
- A worker sent two heartbeats a second on each connection with a waiting call. In these loads that alone was three times the writes of normal service.

**Fix.** A fault must not raise the load.

| Part | Rule |
|---|---|
| `router/backoff.go` | Every repetition waits about as long as its fault has lasted, up to 4 s. A call hedges no further after two detours have timed out. |
| `router/refresh.go` | One question for each member at a time. One seed at a time, only after two members in a row have failed, and never a member's address. |
| `rpc/connection_watchdog.go` | Silence fails the calls as before, but the connection or handshake stays for 10 s. |
| `rpc/client_streams.go` | Two stream handshakes for each worker. Other writes wait for those or for an idle connection, and share their failure. |
| `rpc/server_sweep.go` | The interval of heartbeats grows with the age of the newest call, from 0.5 to 2 s. The client's timeout grows by the same amount. |
| `system/tlsqueue` | On both ports, a handshake waits before its key exchange, newest first, and signs on at most half of the processors. One whose client has left is dropped. Peers bypass the queue by ALPN. |

The first version queued only the signature, oldest first, on a quarter of the processors. These three changes follow from reasoning, and were not measured apart.
In a long queue the oldest handshake is the one about to time out. An abandoned one should not cost a key exchange. And 15,000 signatures on one of four cores would take most of a client's 30 s.

**What failed.** The hard case was 3,000 plain clients with four callers each, three workers on one core, and a pause of 12 s. Other work shared the machine, and each row is one run unless it says otherwise.

| Variant | Full rate after the pause | Removals |
|---|---|---|
| Delays of half the fault's duration, restarted by each new ring (three runs) | Not within 22, 34 and 44 s | 5, 9, 11 |
| Delays of the whole duration, not restarted | About 20 s | 2 |
| The same, one question for each new ring, and the limit on hedges | Not within 26 s | 4 |
| The same, and fewer heartbeats: the fix (three runs) | About 2, 6 and 16 s | 0, 0, 3 |

I had restarted the delays to keep takeovers quick. But an overloaded ring changes every few seconds, so questions became its largest load, up to 2,300 a second for each worker.
I had also judged the heartbeats minor. In the third row a worker was saturated at only 1,000 calls a second, which left them as the cause.

Skipping seeds that are members first hid a replaced cluster: an address that stayed suspected was never asked. Any failed question now makes its member suspected, which an existing test showed to be needed.
A global limit of two questions was not kept, because two paused members would block it.

**Results.** Three workers on two cores, RSA-2048, one run each. No healthy worker was removed, and no request failed except one `Dial`.

| Load | Result |
|---|---|
| 1,000 TLS clients, store pause of 12 s | Full rate within the first 10 s |
| 1,000 TLS clients start together | 65% of the rate in the first 10 s, then all of it |
| 4,000 concurrent Puts | 3,020 a second. Another key's slowest hit took 0.18 s. |
| 9,000 TLS connections at once to an S3 port; to a gateway | All answered within 16 s. Another key's slowest hit took 0.05 s. |
| 5,000 TLS clients start together | Full rate after 28 s. One `Dial` reached its 30 s. None did in two runs of an earlier variant. |
| Those clients: a store pause of 12 s; a crash | Full rate within 2 s. The slowest stat took 2.9 s; 1.1 s. |
| Those clients: a rolling restart | At least 95% of the rate after each worker was ready. The slowest stat took 8.8 s. |

The start of 5,000 clients is bound by the CPU: its 20,000 handshakes took 48 to 58 core-seconds. Nothing was run with more clients, or with faults under loads through gateways.

**Still open.** A worker with a third of a core can be removed, as in the last row above. `TestKnownIssueOverloadThatExhaustsCPULosesThroughput` stands for that.

**Tests.** Each fails without the fix.

| Test | Without | With |
|---|---|---|
| `TestStalledClientSendsFewMessages`: four calls for 30 s at workers that refuse, hold, have crashed or are silent | 1,118; 641; 1,627; 326 messages | 90; 30; 140; 15 |
| `TestHeldCallGetsFewerHeartbeatsAndStillTimesOutInSilence` | 18 heartbeats in 9 s | At most 9 |
| `TestConcurrentStreamsShareTwoHandshakes` | 100 connections | 2 |
| `TestConnectionOutlastsTheTimeoutOfItsCalls` | A new connection | The same one |
| `TestClientHandshakesWaitForTheCPUAndPeersDoNot`, and `TestHandshakesWaitForTheCPU` for S3 | Every signature at once | Half of the processors |

**Cost.** A healed link or a restarted ring is noticed up to 4 s later. A call that has been held for 2 s or more notices a silent worker after 2.9 s instead of 1.4 s, unless a newer call or a new ring shows it first.
A connection that a middlebox has dropped is replaced after 10 s instead of 1.4 s. The heartbeats' timing is part of protocol version 6.
The slowest stat of 50 clients on six workers hardly changed, in one run each:

| Fault | Before | After |
|---|---|---|
| One worker crashes; three crash | 0.77; 0.79 s | 0.75; 0.74 s |
| Three are paused | 1.91 s | 2.06 s |
| All are killed and restarted | 13.4 s | 13.7 s |
