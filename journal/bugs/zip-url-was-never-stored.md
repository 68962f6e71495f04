# A write to a `zip://member::ringcache://` URL was never stored

**Found by** the tester of the clients' earlier fixes. It was only documented.

**How it showed.** `with fsspec.open("zip://member::ringcache://b/a.zip", "wb", zip={"mode": "w"})` ended normally, as did pandas' `to_csv` to such a URL. The archive was discarded with a warning.

**Cause.** `fsspec.open` creates a `ZipFileSystem`, closes only the member, and leaves the archive to a finalizer.

**Fix.** The archive that `open_files` creates belongs to the members that it returns. The last of them that is opened gets the wrapper of a compressed file, whose end also ends the archive.
So the rules of any other write apply: its `close` reports the outcome, and an exception or a finalizer discards the archive.

**Rejected.** Closing the archive in `OpenFile.__exit__` misses pandas, which closes the member itself.

**Tests.** Three tests of `test_zip_urls.py` failed without the fix.

**Cost.** A program that adds further members through the `fs` of such an `OpenFile` now gets `ValueError`, after the archive was stored. One that only closes it works as before.

**What remains.** A file that a program opens and never closes, as in `json.dump(value, fs.open(path, "w"))`, is discarded with a warning (`test_file_that_only_its_finalizer_closes_is_stored`, expected to fail).
The file gets the same calls when `json.dump` raises after those writes and the caller handles that, and a finalizer cannot report a failed upload.
