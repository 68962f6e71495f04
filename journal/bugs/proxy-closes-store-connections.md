# Reads failed while a proxy closed one worker's store connections

**Found by** a reading of the store client's retries, and then shown with real processes.

**How it showed.** A proxy accepted the store connections of one worker of three, and closed each without a response. Cold reads that this worker owned got 503.
If the proxy kept the connections that were already open, the ring's polls went on, so the worker never left the ring.

**Cause.** Only a failed dial counted as a lack of connections, and only its read was retried for long enough to outlast the drain. A read that was sent got four attempts.

**Fix.** A connection that ends without a response, before the timeout, counts as a failed dial does. The membership rules are unchanged: the worker drains only if its probes of
the ring document on new connections fail while its witnesses' succeed. A read is retried for up to 12 s, but only while no later request or probe has been answered on a new connection.
So a store that drops some requests, or those of one prefix, gets the usual four attempts.

| 16 cold readers, 20 s of the fault | Failed reads before | After | Slowest read after |
|---|---|---|---|
| The proxy closes every connection | 16 | 0 | 1.9 s |
| It closes only new ones | 1,244, and the worker stayed | 0 | 4.7 s |

In each run after the fix the worker left, and joined again when the fault ended.

**Tests.** `TestReadsOutlastProxyThatClosesStoreConnections` and `TestReadIsRetriedOnlyWhileEveryNewConnectionIsClosed` failed without the fix.
`TestFailedDialsButNoTimeoutsAreALackOfConnections` used a closed connection as its case that must not count, and now uses a request that hangs.

**Cost.** If all workers' connections are closed, as by a load balancer without a backend, a miss fails after 12 s instead of about 1 s, as it does for refused dials.
A read's first retry after a closed connection needs no retry budget.
