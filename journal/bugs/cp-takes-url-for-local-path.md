# `cp` takes a `ringcache://` URL for a local path

**Found by** the tester of the clients.

**How it showed.** `ringcache cp s3://b/model ringcache://b/backup` reported a copy. It had written the local file `ringcache:/b/backup`.

**Cause.** `config.IsRemotePath` knows only `s3://`, and any other argument is a local path.

**Fix.** `cp` refuses an argument that starts with any other `SCHEME://`. A local path of that form needs `./`.

**Test.** `test_cp_does_not_take_url_for_local_path` in `python/tests/test_cp_command.py` failed without the fix.
