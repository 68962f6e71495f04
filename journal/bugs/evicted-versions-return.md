# Old versions of evicted files returned after a restart

**Found by** the tester of restores.

**How it showed.** 100 cached files were overwritten, read and evicted. After a restart, `status` reported 83 of them. No read was wrong.

**Cause.** A replaced record got no removal row in its segment's index. Once its replacement was gone, the replay found it.

**Fix.** Each replacement appends the removal row. So does a start that finds a replaced record without one. Writing the rows only
in `evict` would have missed ordinary eviction, after which removed attributes could return too.

**Test.** `TestReplacedVersionsStayRemovedAfterARestart` failed without the fix. The tester's case now finds 0 bytes.

**Cost.** One small append for each replaced block, whose space was already charged.
