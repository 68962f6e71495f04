# Two renames of one file both succeeded

**Found by** the tester of the mount.

**How it showed.** Two mounts renamed one file to different names, as workers do to take a job from a queue. Both succeeded, in 10 of 10 tries.

**Cause.** The move took an absent source for the success of its own delete. On a store without conditional deletes, the worker did not even report the absence.

**Fix.** The rename of a file fails with `ENOENT` if its delete finds the source absent. On such a store the delete has `If-Match: *`, which the worker evaluates under the path's lock.
It costs no request: 184, 180 and 189 ms before, and 183, 189 and 194 ms now.

**Tests.** `TestRenamesOfTwoMounts/one-file` and `TestRenamesOnStoreWithoutConditions/one-file` failed without the fix. `lost-delete-response` checks that a rename does not take its own delete for another's.

**What stays open.**

- The loser's copy stays (`TestKnownIssuesOfRenames/overtaken-file`). The winner can have the same destination and an equal copy, and the store shows the same in both histories.
  A [claim](concurrent-directory-renames-lost-files.md) would prevent the copy. But `rsync` and git rename every file, so it would add three store requests to each, all under the control prefix, whose throttling
  removes workers from the ring.
- Both can still succeed [after several faults](interrupted-renames-both-succeed.md).
