# An append to an old checkpoint makes a rotation delete the newest

**Found by** the tester of the mount's renames. It is open, and came with [the new directory times](rewritten-directory-kept-its-time.md), whose manual states the rule.

**How it showed.** On one mount, `echo accuracy >> step-1/metrics` and then `ls -t | tail -n +2 | xargs rm -r` deleted `step-2`, with no copy in the trash. A local disk keeps it.
Release 0.2.0 kept it too if the mount had run `stat` on `step-1` before the append, and deleted it otherwise.

**Cause.** `directoryTime.recordWrite` advances the time for every newer Last-Modified. The store cannot tell an overwrite from a replacement, but a mount can for its own writes.

**Test.** `TestKnownIssueAppendAdvancesDirectoryTime`.
