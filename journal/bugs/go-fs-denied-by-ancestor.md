# Go's FS was denied with a grant on a nested prefix

**Found by** the tester of the clients' fixes.

**How it showed.** With a grant on `teams/a/`, `ReadFile("teams/a/file")` returned "permission denied". The check for hidden directories had introduced this.

**Cause.** The access key may not stat the ancestor `teams`.

**Fix.** An ancestor that the key may not stat hides nothing.

**Tests.** `TestFSNeedsNoGrantOnAncestors` failed without the fix. Its first version passed, because a grant on `a/` permits the stat of `a`. The tester's case holds.

**Cost.** None.
