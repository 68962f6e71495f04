# Behind a firewall that forgets idle flows, writes fail

**Found by** the tester of the cheaper idle connections. It is new with them.

**Symptom.** Connection tracking forgot flows after 30 s and dropped their packets. A gateway sent 60 PUTs at once to three workers, and was idle for 40 s.
Its next two PUTs each failed with 503 after 33 s, and the third took 13 to 17 s, in two runs of two. With few pooled connections, a read or a write waits 1.5 s.
With a flow timeout of an hour, with 0.2.0 and before the change, no request took over 0.4 s.

**Cause.** Keep-alives now start after 150 s instead of 15 s, and a client keeps an idle connection for 120 s. It pools up to 64 connections for the streams to each worker.
`handleStall` does not close them when one has been silent, so a write tries one after another, for 1.4 s each.

**Fix.** The first timeout closes all idle streams to that worker. A worker that was merely busy gets new handshakes for them, two at a time.
With that alone, the first PUT still took 4.7 s, because it tried each of the three workers. On a ring of over 20 it could still have failed.
So a client also sends keep-alives after 15 s on the connections of streams, which only recent writers have. The others send none, for [their cost](../idle-connections.md),
so the first read from each worker still waits for one timeout. In one rerun, PUTs took at most 0.3 s, and two GETs 1.5 s.
[Large reads took far longer](dropped-idle-connections-stall-reads.md), so a client now sends keep-alives on all connections.

**Tests.** `TestOneTimeoutClosesAllIdleStreams` and `TestIdleStreamSendsKeepAlives`.
