# A worker that misses the end of an `evict` does not cache its selection

**Found by** the tester of the fixes of access and erasure. It is new with [the refusals](evict-missed-blocks-in-transit.md).

**How it showed.** One of three workers was paused during an `evict`, which succeeded. After the worker's return and a second `evict`, `preload` failed for 39 of 100 objects, and suggested that they do not fit.
After SIGKILL of the command it failed for all.

**Cause.** Only the same command's last step, or 15 minutes, end a refusal. That step goes only to the members of the current ring.

**Open.** `TestKnownIssueUnfinishedEvictStopsCaching` shows the killed command.
