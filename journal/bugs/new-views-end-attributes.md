# Every new view of a file ended its cached attributes

**Found by** the fixer of coherence, in a search for the cause of cached reads that wait out a pause of the store. It came with the
change that ends attributes at a sync, and was never released.

**How it showed.** `TestLongRun -faults 'paused for 5' -readers 4 -bench-rate 500` had a read of an unchanged key wait over 5 s in 8 of
the first 12 pauses. A patched build logged no miss of a version after the first second of a session.

**Cause.** An owner took an uninterrupted entry or replica as its proof that no sync had happened. Overlapping listings keep opening views,
and each takes the path from its previous source. So each cost a HEAD of every young file in use, and a pause soon after one held that HEAD.

**Fix.** When cached attributes are used again, the owner registers the path's directory. Every sync of the path then comes to it, and a
revocation says whether it is a sync. The registration records the time of the last one. A later response stays valid while there is none,
and the epoch is unchanged (R15). That holds only for a fingerprint that no write can get again: a single-part ETag over 5 s old.
Otherwise attributes could outlast another version in between.

**Rejected.** Sending every prefix sync to all members needs no registration, but its cost would grow with the ring.

**Tests.** `TestHealthyCluster/AttributesOutlastNewViews` in `test/e2e`, which took 11 store requests without the fix,
`TestScriptResponseOutlastsNewViewsButNoSync`, a check in a quarter of the simulator's seeds, and five mutations.

**Cost.** An owner shares the directories of the young files that it serves repeatedly, so the rounds there include it.
