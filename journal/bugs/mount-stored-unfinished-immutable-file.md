# A refused rename, or a reader's `fsync`, stored half of an immutable file for good

**Found by** the tester of the mount (the rename), and the reviewer of the clients (the `fsync`).

**How it showed.** `mv` of a directory under an immutable rule failed with `EACCES` and "nothing has been moved". But a half-written file in it was stored, and its writer's next `write` got `EACCES`.

**Cause.** Calls by processes other than the writer store an open file, which for an immutable one is its only upload. The rename checked the rule only afterwards.

**Fix.** Such a call gets `EACCES` and stores nothing. The same mistake was in `truncate` by path, and in an `fsync` through a writable descriptor without changes. The check asks the workers, because the rule can be newer than the file.
A rename checks all of its sources first, so that a refused one does not publish the open, mutable files beside an immutable one.

**Test.** `TestFreshnessRules/unfinished-immutable-file`, whose ten cases all fail without the fix. The tester's script holds.

**Cost.** One or two requests to a worker, and none to the store, for a rename of an open file or another process's `fsync` of a new one. It was not timed.
