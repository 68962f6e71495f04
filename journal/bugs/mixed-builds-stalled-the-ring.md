# Workers of two builds with ring format 3 stalled reads

**Found by** the tester of the cluster's fixes.

**How it showed.** In a rolling restart from `9298d90`, all workers were ready, and reads waited up to 51 s and got 503.

**Cause.** The peer method `floor` and the branch check of the handshake were added without a new ring format, so nothing kept the builds apart.

**Fix.** The ring document has format 4. A new worker stays out while one of format 3 serves, and logs why. It then replaces the stored document, as it does those of formats 1 and 2.

**Test.** `TestPreviousFormatIsAcceptedOnceItsWorkersHaveStopped` failed without the fix. The tester's script holds.

**Cost.** A rollback to such a build needs `ring.json` deleted.
