# A preload uses up a directory's first listing

**Found by** the tester of the core.

**How it showed.** `ringcache pin` ran on an output directory during a direct upload of 10 files. A job's first recursive listing after the upload had one. With `--no-preload` it had all.

**Cause.** The loader's listing in `queue.addPrefix` lacks `IsInternal`, so it counts as a client's first listing (R13), although no user sees its entries.

**Fix.** That listing is internal, as the search for deleted pinned objects already was.

**Test.** `TestPreloadLeavesFirstListing` fails without it.

**Wrong guess.** An internal listing seemed free to come from an ancestor's view, and so to miss a dataset that was just uploaded. A trial showed that it does not: it follows the rule of a first listing, and only leaves no record.
