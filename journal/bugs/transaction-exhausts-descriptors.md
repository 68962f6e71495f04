# A transaction holds a descriptor for each file

**Found by** the tester of the clients. **Open.**

**How it showed.** Under a limit of 1,024 descriptors, a transaction of small files failed with `EMFILE` at its 1,018th file.

**Cause.** Each closed `FileWriter` keeps its session with the sidecar until the commit.

**Test.** `test_transaction_has_more_files_than_descriptors` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.
