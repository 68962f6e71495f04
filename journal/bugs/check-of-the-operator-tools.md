# Check of the fixes of the trash, the rules, `evict` and the chart

A tester who had not written them, a model, ran them as separate processes on the emulator, MinIO and versitygw.

**Found.** [An unencrypted copy](copy-loses-encryption.md), [a blocked trash](unused-location-blocks-the-trash.md), [erased pins](restored-erasure-log-drops-pins.md),
[a wrong newest copy](reused-copy-is-not-the-newest.md), [an undone rule](deleted-policy-undoes-rule-in-transit.md) and [a late record](purge-misses-late-record.md). These smaller ones have no test:

- A worker that is down during one `evict` of 17,000 paths drops its whole cache and logs nothing. The log keeps the digests of 16,384 paths, and the manual names only the limit of 1,024 erasures.
- An `evict` that fails because blocks are pinned still erases them at a worker that was down meanwhile: 13 of 40 MiB. 0.2.0 keeps them.
- If `ring.json` is deleted together with `policy.json`, the running workers do not write the rules again.
- An edited `policy.json` with 7,000 rules passes the limit of 1,024, and makes `ring.json` 371 KB long.
- A client that pauses during `policy set` stalls that worker's other calls on the policy for 10 s.
- Removing the last key of the keys file takes 10 s if the table before it has no grant.

**Held.**

| Area | Tried |
|---|---|
| Commands under faults | About 1,600 in 150 s on four workers that were killed, stopped and paused, with late and lost writes of the control objects. No rule, pin or restore was undone, and no purged or evicted data remained |
| Restore | Seven faults of the store's copy, with and without `--replace`; a copy of 25 s; a killed client; a repetition with `--to` |
| Upgrade | 0.2.0's rules, quota, pins, disk tier and 15 copies in two locations, with long, hashed and non-UTF-8 keys; the step for a deleted `policy.json` |
| Paging | 2,400 copies in one shard of three locations, on MinIO and versitygw |
| Attributes | `Expires` in four forms, with tags and metadata, on MinIO and versitygw; keys that are not UTF-8 on versitygw |
| Stores | Objects of 0 bytes to 270 MiB on versitygw, and on MinIO with a default KMS key or Object Lock |
| Former location | Restore and expiry after a rolling removal of `--trash` |
| `evict` | 118 under reads, kills and pauses, a third of them after a killed attempt, with a search of every disk |
| Others | The scripts that first showed the repeated commands, with their partitions; `confirm-stopped`; a drain, during which a purge waited 20 s |
| Keys file | Seven revocations |
| Chart | The rendered ports and the worker's selector of the NetworkPolicy, with zones and `adminPeers` |

**Not run.** Skewed clocks, by which the copies of 0.2.0 are now ordered; partitions at random; an enforced NetworkPolicy.

**Changed tests.** `checkCrashAfterRestore` rightly expects `ErrInternal`: a repetition that succeeds can leave the first request at the store, where it undoes a later delete. Its workload and timing are unchanged.
But the change also replaced the read through the cache, `f.native.ExpectContent`, by a read of the store, where the test has already waited for the object. That is weaker, and the fix does not need it:
with the read restored, the test passed three times in three, so the read is back. The other changes are as strict as before, or delete a test with the repetition that it tested.
