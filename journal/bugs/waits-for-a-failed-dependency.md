# Requests wait too long for a hung disk or a silent store (open)

**Found by** the testers of the data path and of recorded histories. Both scripts showed their bugs again after this release's other fixes. No fix was attempted.

| Bug | Cause | What a fix needs | Test |
|---|---|---|---|
| With a hung `--data-dir` and another healthy disk, 11 uploads had no response in 60 s, and the worker stayed ready. | The spool's system calls have no timeout, and the ring judges only the fastest cache disk. | Those calls on bounded goroutines that own their buffers. A timeout then counts as a full disk. | `TestKnownIssueHungDataDirectoryBlocksUpload`, with a full pipe for the file |
| With a silent store, misses fail after 20 s, and later after 30 s. The manual states about 13 s. | Only refused dials have the limit of 12 s. | Failing a miss once it has waited 12 s for a store that was silent that long. Failing at once would make closed loops spin. | `TestKnownIssueMissOutlastsStatedDelayOfStoreOutage` |
