# A stat could fail with the error of another client's GET

**Found by** the fixer of the data path, from the core tester's find that GETs of an archived object failed other clients' HEADs.

**Cause.** Requests for the attributes of one version share a store request. If a read had started it, it was a GET, which the store
refuses for an archived object although it answers a HEAD.

**Fix.** Stats and reads do not share that request. It costs one more HEAD when both miss at once.

**Test.** `TestStatDoesNotShareTheGetOfAProbe` failed without the fix.
