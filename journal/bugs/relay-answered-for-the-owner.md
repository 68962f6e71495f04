# A relay answered the read guard in place of the owner

**Found by** the tester who recorded clients' requests under faults.

**How it showed.** An endpoint's link to one worker dropped packets, or one connection to it was reset. After an outdated read at another endpoint, the first DELETE then removed
the unread direct write, for 19 of 20 keys after one reset. Ranges of two versions mixed, and a PUT through the affected endpoint made another client's DELETE fail with 412.

**Cause.** After a disconnect, a router sends its calls for the owner to the next member. That relay had three faults:

- It answered `guard-mutation`, `was-replaced` and `was-written` from its own tables.
- It combined every lookup as if its path were hot, which drops the reader.
- It ran the endpoint's writes, and kept them in its own log of replaced versions.

**Fix.** A worker that is not the owner authorizes the three calls and passes them on (`native.ServeAtOwner`), also for a client with an outdated ring. Its own log can still confirm a write.
It combines a lookup that has a reader only if the path is hot. It reports a write to the owner before the acknowledgment, with the new peer call `log-write`.
The other calls to an owner, `head-in-store` and `probe-prefix`, return the store's answer, which any worker can give.

**Test.** `TestOnlyTheOwnerAdmitsADelete`, `TestWriteThroughCacheIsKnownAcrossBrokenLink` and `TestWorkersWithDifferentRingsDoNotLoop` fail without the fix.
Both of the tester's scripts pass. In a loop of reads, writes and deletes through a broken link, a kill, a join, a pause and a drain, needless refusals fell from 70 to 0.

**Cost.** A copy whose source's owner has failed waits for the takeover, as a read does. A write at another worker than the owner takes one more call, of at most 1 s. If that fails, or
a reader at another endpoint is faster, the write still counts as a direct one.

## A worker outside the ring answered too

**Found by** the tester of the cluster's fixes. After a drain, a SIGTERM or a removal, the first DELETE at a gateway that had been idle removed an unread version.

**Cause.** A worker does not adopt the epoch that removes it, so its router still named it as the owner, and it answered from its own table.

**Fix.** A worker answers as the owner only while it holds its leases, for other endpoints and for its own. Otherwise it returns `NotOwner`, and the caller refreshes its ring.
The leases also cover a worker that has not yet learned of its removal.

**Test.** `TestDrainedWorkerAdmitsNoDelete` failed without the fix. The tester's scripts for all three triggers hold.

**Cost.** While an owner's leases have lapsed, the guard's calls are retried for up to 30 s. Lookups and syncs wait then too.

The tester of the final history showed that DeleteObjects takes those 30 s for every 32 keys: 90 s for 96 keys in a store outage, where it had failed at once ([fixed since](bulk-delete-waited-in-turn.md)).
An attempt skipped the remaining keys after the first `NotOwner`. Its unit test passed, but the tester's script still took 90 s, because the router turns that error into `ServiceUnavailable`.
Skipping after every such error was not tried. The fix of the leases stays, since it prevents a loss.

## Still open

These cause refusals, and lose nothing. No fix was attempted.

- A failed or overtaken `log-write` makes a write count as direct (`TestKnownIssueUnreportedWriteCountsAsDirect`). Waiting longer for the report would delay the acknowledgment of a write that has succeeded.
- By its code, a gateway of `64f86ac` sends `was-replaced` only to the owner, and tries no second relay. Only its upgrade changes that. `TestKnownIssueEarlierGatewayMissesWriteAcrossBrokenLink` models its call.
- A worker of an unreleased build from before the first fix, such as `776716a`, does not mark the guard's calls as relayed. In a mixed ring, while its link to an owner is broken, its DELETEs of that owner's paths get 503 after 30 s.
  The relay cannot tell such a call from that of a peer with an outdated ring, which it must refuse to prevent a loop. No code is kept for builds that were never released.
