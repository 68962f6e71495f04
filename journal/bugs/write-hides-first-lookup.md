# A write through the cache made a later first lookup return 404

**Found by** the tester of coherence, and independently by the tester who checked recorded histories.

**How it showed.** A job overwrote some files under `job/`, deleted output names that did not exist, and listed the output directory.
Another program wrote those files straight to the store. The first GET or HEAD of each returned 404: 10 of 10 keys.

**Cause.** While a prefix is being overwritten, a write asks the path's owner for its condition, so that range sync sees the demand.
It did so with a client's stat. That stat's "absent" became the path's tombstone, which lets any view answer "absent" for a minute (R13).

**Fix.** `Engine.GuessVersion` is a lookup that no client sees, like that of a page's dirty name. It creates and renews no tombstone.

**Rejected.** Deleting the stat is shorter, but jobs that overwrite in key order would pay a HEAD per file again. Clearing the tombstone
at the write's sync misses the replies that have no sync.

**Test.** `TestPublicationOrder/P6/WriteDoesNotCountAsLookup` in `test/e2e`.

**Cost.** A guess that is a hit now takes an event instead of the shared lock. That was not measured.
