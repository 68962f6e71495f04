# A read with the current ETag in `If-Match` got 404

**Found by** the tester of the leads.

**How it showed.** A job polled a path, which was then written directly. A GET or HEAD with the new ETag in `If-Match` got 404 for up to the staleness bound.

**Cause.** The store was asked again only before a 412. A cached absence contradicts `If-Match` too, but is a 404.

**Fix.** `ReadConditions.IsContradictedBy` names both, for the router's GET and the endpoint's HEAD.

**Test.** The `If-Match` rows of reads in `TestNoPathGoesBackAfterARevelation`, which fail on 0.2.0. The tester's script holds.

**Cost.** Counted from the code: a read with `If-Match` of an absent key takes a sync and one more store request, and so waits during a store outage.
