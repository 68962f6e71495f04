# The trash deleted the only complete version after a day

**Found by** reading the manual's rules together, and reproduced by the tester of the leads.

**How it showed.** Three saves on a mount failed, and one was longer than the complete checkpoint. After 25 hours the trash had only partial versions, although it promises 7 days.

**Cause.** Of the copies made because a writer may not have finished, a sweep kept only the newest and the largest after 24 hours. Neither says that a version is complete.

**Fix.** The thinning is deleted, and every copy stays until its expiry. Names with the suffix `-r`, which marked such copies, are still read, and no longer written.
Thinning only behind a write that is known to be complete was not built: such a write makes no copy, so the trash has no record of it.

**Test.** `TestEveryCopyOfAPathLastsForTheRetention` replaces the test that asserted the thinning. It also covers the names that 0.2.0 wrote.

**Cost.** A job that overwrites one path at each `close` keeps seven days of versions instead of about one. `--trash-retention` and `--no-trash` bound that.
