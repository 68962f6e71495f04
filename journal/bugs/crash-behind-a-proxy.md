# A crash behind a TCP proxy was detected only by silence

**Found by** the fixer of coherence, in a search for the reads of `TestLongRun` that wait over 2 s after a kill.

**How it showed.** Under a light load, 11 of 12 faults that kill a worker held reads for 1.0 to 1.3 s, and one for 2.01 s. A build that logged
its epochs showed that the removal in that one had settled about 1.9 s after the kill, in place of 0.8 s.

**Cause.** A crash is detected quickly by refused connections. The test's proxy listens again as soon as the worker is started, and closes each
connection until the worker listens too. A peer that had not been refused in the instant between waited for the timeout of silence. The proxy of a
container's published port behaves in the same way.

**Fix.** A connection that the other end closes or resets during the handshake counts as refused. As before, a removal also needs a second
worker's report and unanswered relayed probes.

**Test.** `TestProxyWithoutAWorkerCountsAsRefusal` failed without the fix.

**Cost.** A live worker with 36,864 native connections closes further ones at once, which counts too. By the code, that only hastens a removal that silence would cause:
it affects only peers without a connection, and an answered relayed probe prevents it. This was not run.
