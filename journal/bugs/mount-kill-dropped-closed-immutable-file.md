# The kill of a second writer dropped an immutable file that the first had closed

**Found by** the tester who [checked the mount's lookups and locks](check-of-mount-lookups-and-locks.md). It was never released.

**How it showed.** Two processes wrote one immutable file. The first's `close` succeeded, the second got SIGTERM, and the store had nothing.

**Cause.** [An earlier fix](mount-second-open-stored-immutable-file.md) left the upload to the last close, which is certain to come. But a killed closer never stored an immutable file.

**Fix.** A close that leaves bytes to another open says so (`actionDelegate`), and the last close then stores the file even after a kill.
The same mistake was in the RELEASE: after a failed last close it discarded the content, since "the writer has got the error". The first writer has not, so the content is now kept like other dropped content.

**Tests.** `TestDroppedContent/killed-second-writer` and `failed-second-writer` fail without the fix.

**Cost.** The file has the killed writer's partial bytes for good, as on 0.2.0. The first `close` still returns before the upload, so a crash of the mount before the last one loses its bytes.
An upload at the first close avoids that, but stores half of the file whenever two writers overlap, with no fault.
