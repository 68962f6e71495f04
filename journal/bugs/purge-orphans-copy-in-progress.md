# A purge hides a copy in progress from every later purge

**Found by** the tester of the fixes of access and erasure. It is new with [the purge of records](purge-left-names-and-versions.md).

**How it showed.** `trash purge` was listing the trash when a delete began to copy `users/42//alice` there. The DELETE succeeded, `trash ls` showed nothing, a second purge exited with 0, and the bytes were still in the trash.

**Cause.** `purgeRecords` deletes the record of a hashed copy that is still running. `visitPage` skips a copy without a record. The purge waits only for the copies that began before it, so one that begins meanwhile is still affected.

**Fix.** A hashed copy writes its record again after the copy, and the purge deletes such a record before the copy's name. In every order of the four requests, a copy that remains has its record.

**Test.** `TestPurgeOrphansNoCopyInProgress` was the tester's marked test.

**Cost.** One more PUT for each copy of a hashed key.
