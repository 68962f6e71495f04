# Deleted objects stayed pinned until nothing else could be

**Found by** the tester of the operator's tools.

**How it showed.** In a pinned directory of rotating checkpoints, 191 MiB were pinned and 32 MiB existed. The live files were
`NotPinned`, and `evict` refused the deleted ones as pinned.

**Cause.** Only another version of the same block replaced a block.

**Fix.** After a refused pin, and before `evict`, a worker lists the pinned prefixes and removes the pinned blocks that no object
has. That covers direct deletes and shortened objects too. Stats were rejected, because each would count as a client's first lookup.

**Test.** `TestDeletedObjectsLeaveTheirPin` failed without the fix.

**Cost.** A walk of the cache and a listing for each search. While searches free nothing, their interval doubles up to 10 minutes.
