# Go's FS showed a directory that an object hides

**Found by** the tester of the open leads.

**How it showed.** With the keys `name` and `name/child`, `Stat` showed a file, while `ReadDir`, `Glob` and `Open` showed the child. `fs.Glob` also left out a directory whose listing had failed.

**Cause.** No call checked the ancestors of a name, and the generic `fs.Glob` ignores errors.

**Fix.** Each call stats the ancestors in one batch, in a `Sub` too. `FS` implements `fs.GlobFS`, which returns the first failure.

**Tests.** `TestFSHidesEverythingUnderAnObject` and `TestGlobReportsAFailedListing` fail on the previous release. The tester's case holds.

**Cost.** One more round trip for a nested name, and one for `ReadDir`.
