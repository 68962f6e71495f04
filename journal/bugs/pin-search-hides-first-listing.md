# The search for deleted pinned objects made a first listing omit files

**Found by** the tester of the fixes to the data path. The fix for [deleted pinned objects](deleted-objects-stay-pinned.md) caused it.

**How it showed.** Pin five output directories, and reach the limit on pins or run `evict`. Write a file directly into each, and list
it for the first time. Three of the five listings omitted the file.

**Cause.** The worker listed the pinned prefixes like a client, so the client's listing counted as a repeated one.

**Fix.** The search marks its requests as internal, and those leave no record of a listing. Listing the store itself was rejected,
because the workers would no longer share the LISTs of a large prefix. The listing of `pin` and `preload` is still a client's.

**Tests.** `TestSearchForDeletedObjectsIsNotTheFirstListing` and `TestScriptInternalListingIsNotTheFirstListing` failed without the
fix. One listing in ten of the simulator's seeds is internal, and R13 has a mutation for it.

**Failed attempt.** The second read of a page during a takeover lost the flag, which a sweep of seeds found.
`TestScriptHedgeOfInternalListingIsNotTheFirstListing` covers that.

**Cost.** One flag in the native protocol's listing request, which earlier workers ignore.
