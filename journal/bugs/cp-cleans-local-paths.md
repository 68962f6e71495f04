# `cp` resolves the parent of a link lexically

**Found by** the tester of the clients. **Open.**

**How it showed.** With the link `current` to `releases/v1`, `ringcache cp -r current/../data` uploaded the bytes of `data/table` instead of `releases/data/table`. A download to that path replaced `data/table`. Both exited with 0.

**Cause.** `filepath.WalkDir` in `submitUploads` and `filepath.Dir` in `submitDownloads` clean the path.

**Test.** `test_upload_resolves_parent_of_link` and `test_download_resolves_parent_of_link` in `python/tests/test_known_issues_of_transfers.py` are expected to fail.
