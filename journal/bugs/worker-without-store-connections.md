# A worker that could not open store connections stayed in the ring

**Found by** the testers of overload and of the S3 endpoint. With one worker out of file descriptors, reads through the others fell to 2 per
second and failed after 16 to 35 s.

**Cause.** Membership judged the store only by the ring document's polls, whose connections stay open.

**Fix.** The store client reports when requests fail to connect and none was answered in the second before. The worker then sends HEADs on
new connections, and asks its witnesses to do the same. It drains after 2 s in which only theirs succeed, and joins again after a success.
A request that hangs on its connection does not count, so a hanging prefix removes nobody.

**Rejected.** Treating this as a failed poll would end every lease in a common outage. A witness's polls are no proof either: they succeed
while the store refuses everybody's new connections, so the workers would leave one after another.

**Tests.** `TestWorkerWithoutConnectionsDrainsItself`, `TestCommonLackOfConnectionsRemovesNobody`, `TestFailedDialsButNoTimeoutsAreALackOfConnections`,
and `TestWorkerWithoutDescriptorsLeavesAndReturns` with real processes. The testers' scripts hold, but the limits on connections and the
kept idle connections also contribute to that.

**Cost.** While a worker lacks connections, it opens up to five per second, and each witness about half as many. One whose open connections
still answer stays in the ring, with only those.

## It returned for HEADs and LISTs

The tester's script closes the listener between one of three workers and the store, under 32 closed-loop readers of cold objects. The open connections keep working. It ran on two shared cores.

| Build | Failed reads in 50 s, in each run |
|---|---|
| `e32fee3` | 0 |
| `28dbbd8` | 29 |
| `ce83fa75` | 29 and 27 |
| `ce83fa75`, with every request of `listTransport` passed to its `template` | 0 and 0 |

After about 30 s, that worker's HEADs began to fail with 503, each after 15 s. It stayed in the ring, and the readers fell from 1,350 to about 200 reads a second.

**Cause.** Since `f3c5eb75`, HEADs and LISTs have their own pool of connections. Once that is empty, they only dial, and never take an idle connection of the GETs. By reading, the answered GETs
keep `LacksConnections` false, so the worker does not drain.

**Fix.** Every request uses one pool again, and `listTransport` is deleted. On three shared cores, the script had 26 failed reads before that and none after it, in one run each.
`TestHeadUsesIdleConnectionOfGets` was marked as expected to fail until then.

**Rejected.** `listTransport` could have passed a request to the other pool when its dial failed. By reading, after a dial that times out that pool would dial again,
so failures would come further apart than `connectionFailureRetention` assumes, and `LacksConnections` could lapse between them.

**Cost.** The [gain of the second pool](../cost-of-an-operation.md), which was 115 against 111 µs per operation in one pair of runs. [A later design](../shared-store-connections.md) regained it, and was removed for [another bug](dialing-heads-ignore-idle-connections.md).
