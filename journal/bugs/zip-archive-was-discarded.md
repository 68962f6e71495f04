# An archive of fsspec's ZipFileSystem was never stored

**Found by** the tester of the clients' fixes.

**How it showed.** A program closed its `ZipFileSystem`, exited with 0 and had no object. Discarding unclosed writers had introduced this.

**Cause.** `ZipFileSystem.close` only flushes the file that it has opened, and leaves its `close` to a finalizer.

**Fix.** That flush, which is recognized by its callers, closes the file. So the archive is stored in a call that reports the result. A file that the program has opened stays open.

**Tests.** `test_close_of_a_zip_file_system_reports_the_outcome` failed without the fix. The tester's case holds.

**Cost.** The writer depends on two function names in `zipfile` and fsspec.

**What remains.** An archive or a file that nothing closes is discarded with a warning, by design, except for [the archive of a URL](zip-url-was-never-stored.md). That includes `json.dump(value, fs.open(path, "w"))`.
