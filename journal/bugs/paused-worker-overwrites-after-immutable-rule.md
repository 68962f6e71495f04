# A paused worker's overwrite follows an immutable rule

**Found by** the tester of the write path's fixes. **Open.**

**How it showed.** The store held a PUT for 6 s, and its worker was paused. `policy set --immutable` returned 0 after 2 s. The file then changed, and the PUT got 200 once the worker had resumed.
Without the pause, or with SIGTERM, the command waits.

**Cause.** `waitForWrites` asks only the ring's current members, and the paused worker has been removed. The manual says that the command waits for the requests that the store already has. 0.2.0 waited for none.

**Test.** `TestKnownIssueOverwriteOfAPausedWorkerFollowsARule`.

**Why it stays open.** No fix was built. A removed worker cannot be asked, and a paused one looks like one that has crashed with a request at the store. Without a durable record before every overwrite,
the command could only wait 15 minutes after any removal. The manual now names this exception.
