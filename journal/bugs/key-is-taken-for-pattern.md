# A key with brackets is taken for a pattern

**Found by** the tester of the clients.

**How it showed.** `del mapper["a[1].csv"]` and pyarrow's `delete_file` deleted `a1.csv`, without a copy in the trash, and kept the named key. s3fs does the same.

**Cause.** Both call `rm`, whose `expand_path` expands a name even if an object has exactly that key.

**Fix.** An existing file or directory wins over the pattern, in `rm`, `cat`, `cp`, `mv`, `get` and `put`. A change of `expand_path` was not enough: fsspec also derives destinations from those characters, and would copy
`a[1]` to `new/a[1]` instead of `new`. The mapper takes no key for a pattern, or the deletion of an absent `a[1].csv` would still remove `a1.csv`.

**Side effect.** Through two stacked local caches, fsspec returns a method of the target's class unbound, so the new `expand_path` broke `cat` there. Four existing tests showed it. The caches now forward it.

**Cost.** One stat and one listing of one key for each remote pattern.

**Test.** The tests of `python/tests/test_literal_paths.py` failed without the fix.
