# One start with a wrong `--trash` blocks every restore of the bucket

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** One worker was started with a location that the store denies, and then without it. From then on `trash ls`, `restore` and `purge` failed for the bucket's copies in the
default location. Their `AccessDenied` names neither the location nor its record. All three succeed on 0.2.0.

**Cause.** `Trash.Start` and `findOrStartCopy` record a location before it has accepted a write, and every search fails at a recorded location that it cannot read.

**State.** Open. Test: `TestKnownIssueUnusedLocationBlocksTheTrash`, which takes the route of `findOrStartCopy`.
