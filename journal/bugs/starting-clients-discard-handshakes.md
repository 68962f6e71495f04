# Clients that start together discard most of their handshakes

**Found by** the developer of the [cheaper idle connections](idle-clients-multiply-a-stall.md): one of three starts of 5,000 TLS clients had barely begun after 30 s.

**Setup.** Three workers with RSA-2048 on two cores. Five processes of 1,000 clients on two others, each client with one stat a second and all three workers as seeds. The machine was busy.

**Cause.** Both pairs of cores were saturated for about 20 s. The clients need 15,000 connections, and had tried 39,000 after 29 s of one run, which had 11,000 stats:

| Result | To seeds | To members |
|---|---|---|
| Closed by the client within the handshake | 13,525 | 0 |
| Opened | 5,510, all closed by `Dial` | 9,098 |
| Timeout of `connect`, 2 s | 4,772 | 3,744 |
| Timeout of the handshake, 10 s | 676 | 1,383 |

Every client asks all three seeds, since none answers within 200 ms. `Dial` then closed those connections, and the first stats opened them again, behind the other clients' handshakes.
So one `Dial` after another succeeded, while hardly a stat did.

**Fix.** A seed's connection becomes that of the member with its address. It must be as well checked as a new one. The seed whose ring was adopted has shown its cluster and branch by that answer.
Another seed's connection is kept only if its handshake has yet to send the expected identity, which follows TLS, and it then sends the ring's. Otherwise it is closed as before.

| Alternating runs | Thousands of stats in 30 s, of 150 | Of those, in the first 15 s | Slowest stat, s |
|---|---|---|---|
| Before | 60, 43, 35 | 6, 2, 2 | 23, 27, 26 |
| The fix | 81, 65, 104 | 17, 6, 30 | 21, 19, 15 |
| The fix, and the attempt below | 69, 67, 70 | 10, 5, 10 | 23, 19, 21 |

No call failed and no worker was removed in these nine runs. With the fix, all clients had their ring within 25 s. Two earlier runs without it had 30 and 11 thousand stats.

**What failed.** The kernel completes those `connect` calls at once. Package net fails them because their goroutine gets no processor within 2 s. I replaced its timeout with a check of `getpeername`, which cut
those failures to 18, and gained nothing. Probably the timeout sheds attempts before their key generation. It was not kept.

**What stands in the way.** The handshakes of one client overlap, so none resumes: 15,000 at 2.4 ms take two cores 18 s. Asking one seed at a time would save two signatures of three,
but a client cannot tell a busy seed from a paused one. Twice the clients on these cores would therefore still exceed the 30 s of `Dial`. The manual states the cores that a start needs.

**Cost.** A client that sends nothing keeps its seeds' connections for 2 minutes, and asks those workers for the ring first. A seed whose address is not the advertised one gains nothing.

**Tests.** `TestSeedConnectionsServeTheMembersCalls` fails without the fix, and `TestSeedConnectionChecksTheMembersCluster` without its check.
