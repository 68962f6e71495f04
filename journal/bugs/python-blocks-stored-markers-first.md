# open_files and transactions stored a commit marker before its files (partly open)

**Found by** the testers of the Python fixes and of the clients.

**How it showed.** A marker came first in the list of `open_files`, or was opened first in a transaction without a local cache. The upload of a data file failed, and the marker stayed alone.

**Cause.** fsspec closes the list in its order, before it calls any file system, and commits a transaction in the order of the opens.

**Fix.** `_open_files.py` wraps `OpenFiles.__exit__`, and closes the files by marker stage if the chain ends in this file system. A transaction sorts its files in the same way.
Sorting the list itself was rejected, because programs pair it with their data by index. So was deferring a marker's upload, because its `close` would return before it is stored.

**Tests.** The 10 cases of `test_open_files_stores_a_marker_last`, and `test_transaction_stores_a_marker_last`, failed before. The testers' scripts hold.

**Cost.** One more call of the sidecar per block.

**What remains.** Without a local cache, a transaction with an exclusive marker keeps its order (`test_transaction_stores_a_marker_last[x]`). Two programs make the same calls:
one expects the marker to publish its files, and the other uses it as a lock on them. Reordering would let the loser of that lock overwrite the winner's files.
