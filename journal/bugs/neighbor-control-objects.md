# A client key reached another cluster's control objects

**Found by** the tester of backups and restores.

**How it showed.** With two clusters in one control bucket, a read-only key for `"*"` read the neighbor's peer secret, and a read-write one
overwrote its ring document and stopped it.

**Cause.** Only the cluster's own prefix was hidden.

**Fix.** `peer-secret` is denied anywhere in the control bucket. In any bucket, `peer-secret` and `ring.json` are denied if the other is beside
them. Excluding the control bucket from `"*"` would break a control prefix inside a data bucket, and miss neighbors in other buckets.

By reading, `..` segments could also lead out of a grant on a store that resolves them. The resolved path must now be granted too.

**Tests.** `TestControlObjectsOfOtherClustersAreDenied` and `TestParentSegmentsDoNotLeaveAGrant` failed without the fixes. The tester's script holds.

**Cost.** One HEAD before each store request for an object with one of the two names. A user cannot keep both names in one directory.

**A secret without a ring document** stayed readable outside the control bucket, where it looks like any object of that name. So the name is now denied in
every bucket, without a HEAD. A test of its size or content would miss a secret that is created between the test and the read, and would let a client
store one before the neighbor's first worker starts. `TestControlObjectsOfOtherClustersAreDenied` has the case, which the known-issue test showed before.
The cost is that no object named `peer-secret` can be used through the cache. The neighbor's other objects, which hold no secret, are not protected.
