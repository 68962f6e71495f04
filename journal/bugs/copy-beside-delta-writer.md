# A tree copy failed beside a Delta writer

**Found by** the second tester of the clients' fixes.

**How it showed.** 5 of 6 calls of `fs.cp` raised `VersionChangedError` at about 7 commits a second.

**Cause.** The copy listed until no marker was new, and gave up after four listings.

**Fix.** `cp` and `get` leave out the markers that are new in the last listing, unless a marker that was new in the one before may publish them. `mv` still raises: it would delete the files of the markers that it leaves.

**Tests.** `test_copy_leaves_out_the_newest_commit_of_a_running_writer` failed without the fix. The tester's case holds.

**Cost.** The copy can have files of commits that it lacks.
