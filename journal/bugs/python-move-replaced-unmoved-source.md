# Python's `mv` destroyed a source that kept its name

**Found by** the tester of the clients.

**How it showed.** `fs.mv(["cat.jpg", "CAT.jpg"], ["cat.jpg", "cat.jpg"])`, from a rename to lower case, succeeded. The bytes of `cat.jpg` were gone, and the trash had no copy.
Flattening a directory did the same.

**Cause.** `mv` dropped each pair whose source is its destination, and only then let the sidecar check the pairs for collisions.

**Fix.** `omit_unmoved_pairs` checks the whole plan before it drops any pair. It also refuses a source that both stays and moves, which the move would have deleted.
The Go code drops no pair: `CheckPairs` refuses a source that is its own destination.

**Test.** `test_move_keeps_a_source_that_keeps_its_name` failed in its three cases without the fix. The tester's script holds.

**Cost.** One set of paths per call. Not measured.
