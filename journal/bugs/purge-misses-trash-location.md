# A purge misses copies while workers differ in `--trash`

**Found by** the tester of the operator's tools, a model.

**How it showed.** One of three workers had been restarted with `--trash`, as in a rolling restart. Of 60 deleted files, `trash ls` printed 46, `trash restore` denied that another had a
copy, and `trash purge` succeeded and left 14 copies.

**Cause.** A path's owner chooses the location of its copy, and a shard's owner the locations to search, each by its own flags. The flag must be equal on all workers, but it is
no setting of the ring, so nothing detects a difference.

**State.** Open. `TestKnownIssuePurgeMissesTrashLocationOfOtherWorkers` shows it, and is marked as expected to fail.
