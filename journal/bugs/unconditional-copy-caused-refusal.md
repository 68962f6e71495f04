# On MinIO, a copy through the cache made an earlier reader's delete fail with 412

**Found by** the tester of histories under faults.

**How it showed.** A client read a key, another copied onto it through the cache, and the first one's delete was refused, as it should be only after a direct write.

**Cause.** The owner took the version that a mutation replaces from its `If-Match`. A store that ignores conditions on a copy, a delete or a completion gets none. There a copy of a direct write onto itself also still
[counted as creating it](equal-rewrite-disabled-read-guard.md).

**Fix.** Such a copy or completion starts with a HEAD of at most 1 s, and logs that version. A delete logs the cached one. That would not do for a copy: if it is outdated, a copy onto itself would seem to have changed the bytes.

**Test.** `TestUnconditionalMutationsLogWhatTheyReplace` fails without the fix. The tester's script holds.

**Cost.** That HEAD, only with `--allow-unconditional-writes` on such a store.
