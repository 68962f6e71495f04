# rm -r of a directory and one under it failed

**Found by** the tester of the clients' fixes.

**How it showed.** `rm -r DIR/ DIR/sub` exited with 1.

**Cause.** The second argument was listed after the deletion of the first had removed its objects.

**Fix.** An argument under an earlier one is skipped.

**Tests.** A case of `TestBatch` failed without the fix.

**Cost.** None.
