# A close on the mount outlasted --timeout forty times

**Found by** the tester of the open leads. With every worker paused and `--timeout 5s`, the close of 20 MiB took over 200 s.

**Cause.** The mount's client sent each request again for its default 30 s, and repeated the first step of the upload six times.

**Fix.** The mount sets the client's `RetryTimeout` to `--timeout`, and the client does not repeat a step after that has
expired. The first change alone left 60 s. With both, the script's writer has ended when it first looks, after 10 s. A deadline
for the whole upload was rejected, since a large file on a slow link needs longer.

**Test.** `TestCloseWithPausedWorkers` failed before the fix.

**Cost.** With a `--timeout` under 30 s, a write gives up on an unreachable worker sooner.
