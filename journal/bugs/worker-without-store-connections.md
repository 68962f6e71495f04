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
