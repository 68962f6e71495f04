# Python's transfers refused tuples of paths

**Found by** the tester of the connectors.

**How it showed.** `fs.cp` and `fs.get` raised `AttributeError` for tuples, so `fsspec.generic.rsync` failed. The previous release took them.

**Cause.** The planning of transfers took anything but a list for one path.

**Fix.** `cp`, `mv`, `get` and `put` convert tuples to lists, which fsspec pairs by index.

**Test.** `test_transfers_take_tuples_of_paths` failed without the fix. The tester's script holds.

**Cost.** None.
