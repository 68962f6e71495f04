# One start with a wrong `--trash` blocks every restore of the bucket

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** One worker was started with a location that the store denies, and then without it. From then on `trash ls`, `restore` and `purge` failed for the bucket's copies in the
default location. Their `AccessDenied` names neither the location nor its record. All three succeed on 0.2.0.

**Cause.** `Trash.Start` and `findOrStartCopy` record a location before it has accepted a write, and every search fails at a recorded location that it cannot read.

**Fix.** A copy records a location only after that has accepted the PUT of a probe. The start, which records it for the copies of 0.2.0, does so unless the store refuses a listing of it.
Skipping a denied location in a search was rejected: a purge would then succeed and leave copies. The error of a search now names the location and its record.

**Tests.** `TestOnlyAUsedLocationCanBlockTheTrash` and `TestStartRecordsOnlyAReadableLocation` fail without the two checks. The tester's script passes.

**Cost.** One listing for each `--trash` at a start. A location that denies writes costs one probe for each refused mutation.
