# A write key replaced another cluster's rules

**Found by** a review of the code, and shown by the tester of recorded suspicions.

**How it showed.** A key with `read-write = ["s3://ops/"]` replaced `policy.json` and `outage-lease` under `s3://ops/neighbor/`. Within 15 s the neighbor
changed a rule from staleness 0 to 24 hours, and served an old version.

**Cause.** The [earlier fix](neighbor-control-objects.md) named the two control objects of its time. Three more were added later, the join tokens included.

**Fix.** `nodehost.IsControlObjectName` is the one list. Clients are denied its names beside a `peer-secret`, and `WriteObject` refuses any other name,
so a new control object cannot be left out. Denying every name beside a peer secret would cost a HEAD before every store request.

**Test.** `TestControlObjectsOfOtherClustersAreDenied` failed for the three names without the fix. The tester's script holds.

**Cost.** One HEAD before each store request for a user's object with one of those names, of which `policy.json` is plausible.
