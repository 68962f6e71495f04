# A transaction replaced a file with the first of two writes

**Found by** the tester of the clients, and repeated by the tester of the leads.

**How it showed.** A transaction called `touch`, and then wrote 9 MiB to the same path. Its commit raised a conflict, and left an empty file. The previous version was not in the trash.

**Cause.** The commit stored both files. The first write of the path ended the multipart upload of the second.

**Fix.** Only the last write of each path is stored. An earlier one in mode `x` is stored too, because it is a condition and replaces nothing. Mode `x` after a write of its path is
refused at `open`: it would have failed in the middle of the commit.

**Tests.** `test_large_write_after_another_of_its_path_is_stored` and `test_exclusive_write_after_a_write_of_its_transaction_is_refused` failed without the fix. The tester's script holds.

**Limit.** By reading, mode `x` followed by a write of over 8 MiB to its path still ends in a conflict, as an `InternalError` that names the stored path.
