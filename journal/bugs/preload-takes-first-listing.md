# A preload uses up a directory's first listing

**Found by** the tester of the core. It is open.

**How it showed.** `ringcache pin` ran on an output directory during a direct upload of 10 files. A job's first recursive listing after the upload had one. With `--no-preload` it had all.

**Cause.** The loader's listing in `queue.addPrefix` lacks `IsInternal`, so it counts as a client's first listing (R13), although no user sees its entries.

**Test.** `TestKnownIssuePreloadTakesFirstListing`.
