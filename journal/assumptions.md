# Assumptions that no check can replace

Four known issues end as assumptions. Each section gives two runs that a worker cannot tell apart, in which opposite
answers are right. No code can then be right in both, short of giving up what the cache is for. Their tests were deleted at first,
because they could never pass. They are marked as expected to fail again: [a bug without a fix is still open](bugs/open-bugs-without-tests.md).

## Statements

For `docs/consistency.md`.

| Row | Of | Assumption | If it does not hold |
|---|---|---|---|
| L22 | Operators | One store URL, or one `--store-name`, names one store for all workers. Stop every worker and client before you point it at a copy. | Acknowledged writes can be in only one of the two stores |
| W15 | Clocks | While a machine is paused or suspended, `CLOCK_BOOTTIME` or its wall clock runs, or is corrected before it resumes | Its worker can serve old versions until its wall clock steps forward, its lease ends or it reads its removal |
| W16 | Operators | If the ring document is restored, some member of the backup's ring has seen a later epoch or has stopped, or there was none. The restore comes at least 10 s after the latest ring change. | Workers that were removed meanwhile can serve old versions for up to the staleness bound |
| W19 | The store | Its answers reflect every acknowledged write, and its clocks agree | The promises break with it. A worker tests that only at its start; `ringcache verify` tests it under load |

## L22: one name, one store

Run A: the name leads to one store. Run B: at time t it starts to lead, for one worker, to a copy made at t. The copy has every
object, token and ETag, so it gives A's answers until someone writes. A write of that worker is acknowledged in both runs, and is
lost to the others in B.

A check would have to write a token and have a peer read it. But each connection resolves the name anew, so the check and the write that it
guards can reach different stores, and if the control prefix is replicated the token arrives anyway. Only a peer's read-back of
every write would do. That doubles the store requests and latency of writes, and still fails when all workers are repointed together, which
is the same as a legitimate migration.

What can be checked is checked ([cluster-identity.md](cluster-identity.md)): different names never share a ring, a joiner's token must be in
a member's store, and a client follows a new branch only onto data directories that it knows. The same disks under a repointed name are this assumption.

## W15: a clock runs

Run A: no pause. Run B: the virtual machine is frozen for a minute with all its clocks, is removed, and a key is overwritten. At the
next instruction its memory and clocks are equal in both runs, and the messages that would tell it have not arrived. A hit is right in A and wrong in B.
Only a round trip for every hit can tell, and that is a strict read, which callers can ask for. If either clock has moved, S2 or S11 ends the lease.

## W16: someone has seen the later epochs

Run A: the store is down for a minute, and all members are paused. Run B: all members are paused, new workers replace the whole ring, accept a write and stop,
and the document is restored. Afterwards the members have equal memory, give each other equal answers, and read an equal document.
Resuming at once is right in A and wrong in B. A restart after every outage would be right in both, at the price of all metadata and 14 s;
`TestLongStoreOutageRemovesNobody` forbids it. A ring of one does pay that price, since it has nobody to ask.

The 10 s cover the same argument on a smaller scale ([epoch-proof.md](epoch-proof.md)). Run A: a minority crashes during a short outage of the store.
Run B: that minority removes the majority, accepts a write and crashes, and the document is restored, all within the majority's store lease. They also cover
a worker that has just joined. A put that is still in flight needed [its own rule](bugs/check-of-identity-and-pins.md). A restore that undoes an epoch within 0.6 s of its put was never detectable, because no lease lapses.

## W19: the store is truthful

A direct write is known only to the store. Run A: nobody has written, and the store says so. Run B: someone has, and the store returns the old
answer. The responses are equal. The same holds for `Date` and Last-Modified, for which the store is the only source. A probe can test only keys that
it writes itself, at the time it runs, and a store can be stale for others or later. The start-up probe stays, because it catches a caching proxy.

## An immutable file that is uploaded twice

The attributes of a new immutable file are final after 2 s instead of 15 minutes. Run A: one PUT. Run B: two direct PUTs with the same bytes start in the same second, with other metadata, and the second is applied over 1 s late.
After the worker's HEAD, every listing, `Date` and list of uploads is equal in both ([the table](attributes-of-new-files.md)). Only another HEAD of that key differs, and B can be chosen for any key.
So a rule must send a second HEAD for every new file, which is the cost that the immutable rule exists to remove: no rule is right in B and free in A.

B breaks the operator's promise, and only P3's 48 hours are at stake. P2 holds: once any response has the new attributes, the old ones end (`TestAttributesDoNotGoBackAfterABrokenPromise`).
Sending that HEAD at the first read after 48 hours would cost the same number of requests. It also needs a deadline in each block's record and in the handover, which renews a request's time. It was not built.
