# On versitygw with versioning, a removed directory stays, and a rotation deletes newer checkpoints

**Found by** the tester of the mount's renames. It is open, and is also in release 0.2.0.

**How it showed.** `rm -r step-1` failed with `ENOTEMPTY` after it had deleted `step-1/rank-0/`. The remainder then had the newest time, so a rotation that keeps two checkpoints deleted the second newest
in every later round. The store keeps its noncurrent versions. Three concurrent renames of one nested directory all succeeded, in 15 of 15 rounds.

**Cause.** With versioning, versitygw 1.12 lists a common prefix whose keys are all deleted. `checkListingIsEmpty` and the mount's listings take it for a subdirectory.

Without versioning, `rm -r` works, but the rename of a nested directory can leave its source as an empty directory. That has no test, and I did not trace its cause.

**Test.** `TestKnownIssueVersionedVersityGatewayKeepsRemovedDirectory`.
