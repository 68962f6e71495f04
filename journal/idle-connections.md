# What a mostly idle connection costs

The target has 15,000 clients and 300 workers. Each of those 4.5 million pairs carries a request every 4 s, so the cost of a connection matters more than that of a request.
All runs had four cores of a busy machine. Nothing here ran on 300 workers.

| Cost | Change | Before | After |
|---|---|---|---|
| Package net sent TCP keep-alives after 15 s, from both sides | The first is due after 150 s. A client closes an idle connection after 120 s. | 15.7 packets a minute for each of 600 connections | 0 (one pair of runs, from the sockets' counters). [Undone for the client's side](bugs/dropped-idle-connections-stall-reads.md), so about 8 now. |
| Every TLS handshake had a signature | Clients resume their sessions. The ticket key is derived from the worker's private key. | A signature for each connection | One for each seed that is asked at the start, and for each other private key |
| Pages and blocks had their own connection, so a client that lists held two for each worker | A bulk call takes the small class's connection until two calls overlap. | 2 connections | 1 (a test's count) |
| Two overlapping calls added a ping, whose pong is a write of its own if the calls are held | Only a connection with 16 recent calls is paced. | 1,700 pongs for 6,000 stats, and up to 13,000 a second in a stall | None under that rate (a test's count) |
| The poll for the ring went to a random member, usually over a new connection | It goes to a connected one. | A handshake a minute for an idle client | None (a test's count) |
| A ring change sent all members to each client, once for each of its two watches | A worker that has served the client's ring sends the difference. | About 40 KB for 300 members (calculated) | Under 2 KB for a few changes (a test's count) |
| A worker reserved 8,192 descriptors | It reserves an eighth, and at least 4,096. | Under 11,808 clients with 20,000 files | Under 15,904 |

## What remains

| One TLS connection | Measured |
|---|---|
| Worker | 15 KiB of live heap and stack, and 49 KiB resident after 15,000 had opened together. One goroutine. |
| Client | About 23 KiB of live heap and stack, beside 42 KiB for each client. Two goroutines and one timer. |
| Opening it, with the first request | 16 packets. 3,767 bytes with a P-256 certificate, and 3,540 with resumption. |

Memory was not reduced. The resident figure is three times the live one. The rest is probably the handshakes' garbage and stacks.

**Resumption gains little with a P-256 certificate.** With 200 clients, the workers' CPU time was equal within 1%. With RSA-2048, 5,000 clients that start together took the workers
43 to 52 core-seconds in 30 s instead of 53 to 65, and most of those runs had not finished: see [the bug](bugs/idle-clients-multiply-a-stall.md). In that profile, signatures were still 54%, and the key exchange 23%.

**The key exchange stays X25519MLKEM768,** although it is 2.3 KB of the handshake. I first meant to use X25519 alone for a resumed session, whose secret comes from a hybrid exchange.
But whoever breaks the certificate's key also has the ticket key, so that would lose the protection against recorded traffic. For the same reason, TLS 1.2 gets no ticket.
The peer secret was rejected as the source of the ticket key: it is in the store, and its readers could then impersonate a worker without a certificate.

**A request on an idle connection takes three packets** (calculated), since no further request carries the acknowledgment of its response. TCP leaves no way around that.

**Writes keep their own connections.** A stream must be alone on one. Taking the small class's connection for it would make hits wait for a handshake.

**15,000 clients do not fit in 20,000 files on a large ring.** Peers and the store take several thousand of the 15,904, and one of several access keys gets seven eighths of the rest.

## Costs

A small call can wait behind one bulk response, after which the classes separate. Peers and the store have 3,072 descriptors to grow into under a limit of 20,000, instead of 4,096.
A worker notices a vanished client after 5 minutes instead of 2.5. Workers with one certificate each resume only their own sessions.
