# A restore within one epoch froze the ring

**Found by** the tester of the ring's fixes. After a restore of a document with the current epoch and a lower `liveness_probe`, a killed
worker stayed a member, a new one stayed out, and 5 of 24 reads failed.

**Cause.** Polls overlap, so a worker took a lower probe for a late response and kept the ETag of the replaced document. Every put then failed its precondition.

**Fix.** A response is not late if the worker's document is still the one that it had at the start of the request. Such a response replaces
the probe and the ETag. The members are the same, so the ring continues.

**Failed attempt.** Comparing timestamps worked too, but its extra reading of the clock shifted the simulator's runs.

**Tests.** `TestScriptRestoreWithinEpochAllowsNextEpoch` fails under the new mutation of S9. The tester's script fails no read.

**Cost.** None.
