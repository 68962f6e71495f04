# Without the sidecar's binary, every object was reported absent

**Found by** the tester of the clients.

**How it showed.** While the package's binary was missing, as during a reinstallation, `exists` returned `False`, `glob` and `find` returned nothing, and the mapper's `get` returned `None`.

**Cause.** `Popen` raises `FileNotFoundError`, which every caller takes for a worker's answer. So did the spool with a removed `TMPDIR`, and a local cache whose directory was removed during a download.

**Fix.** All three raise `RingcacheError` with `EIO`. It must not keep `ENOENT`, from which `OSError` and native libraries derive the same meaning. A missing file of a setting already gave another error.

**Tests.** `test_missing_binary_is_no_absent_object`, `test_missing_temporary_directory_is_no_absent_object` and `test_removed_cache_directory_is_no_absent_object` failed without the fix. The tester's script holds.
