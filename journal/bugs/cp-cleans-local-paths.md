# `cp` resolves the parent of a link lexically

**Found by** the tester of the clients.

**How it showed.** With the link `current` to `releases/v1`, `ringcache cp -r current/../data` uploaded the bytes of `data/table` instead of `releases/data/table`. A download to that path replaced `data/table`. Both exited with 0.

**Cause.** `filepath.WalkDir` in `submitUploads` and `filepath.Dir` in `submitDownloads` clean the path.

**Fix.** An upload resolves the links of its directory before the walk. A download splits its destination without cleaning it.

**Test.** `test_upload_resolves_parent_of_link` and `test_download_resolves_parent_of_link` in `python/tests/test_cp_command.py` failed without the fix.
