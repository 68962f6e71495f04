# A delete with `If-Match: *` got 501 on MinIO despite the flag

**Found by** the tester of the operator's tools.

**How it showed.** With `--allow-unconditional-writes`, the read guard refused a polling client's deletes, and the documented remedy got 501. So did `verify`.

**Cause.** On a store that ignores the conditions of a DELETE, `*` was refused like any other condition.

**Fix.** The worker sends a HEAD, answers 404 for an absent key, and otherwise deletes without a condition. A copy or Complete with `*` is still refused, because it
could create a key that was deleted after the HEAD.

**Test.** `TestDeleteOfAnyVersionNeedsOnlyTheFlag` failed without the fix. The tester's script holds.

**Cost.** One HEAD. Two overlapping deletes can both get 204.
