# Behind a firewall that forgets idle flows, a large read takes 40 s

**Found by** the tester of the clients' fixes. It is new with the [cheaper idle connections](../idle-connections.md), and the [fix for writes](dropped-idle-streams-fail-writes.md) left it.

**Symptom.** A firewall forgot flows after 20 s. A gateway read a cached file of 128 MiB in 0.14 s, was idle for 26 s, and read it again. The manual allowed 1.5 s more for each worker.

| Build | Workers | The next read, s |
|---|---|---|
| Keep-alives only on streams | 2 | 41 and 40 |
| The same | 8 | 54. Then a DELETE took 9.6, a copy 6.5 and a HEAD 5. |
| The same, with a flow timeout of an hour | 2 | 0.2 |
| d893da3a | 2 | 0.3 |
| Keep-alives on all but the first connection to a worker | 2, 8 | 23, 23 |
| Keep-alives on every connection, from the client only | 8 | 0.2 |

**Cause.** A client has up to eight connections to a worker besides those of streams, and they send no keep-alives.
From the code, and not traced: each outlasts its timeout by `keptSilenceTicks`, and takes the repeated calls meanwhile. So each costs 10 s, and one read meets several in turn.

**Fix.** A client sends keep-alives after 15 s on every connection again, and a worker still sends none.
That costs about 8 packets a minute for each idle connection (calculated), half of what d893da3a sent, for at most 2 minutes.

**Tests.** `TestIdleBulkConnectionSendsKeepAlives` and `TestOnlyTheClientSendsKeepAlives`.
