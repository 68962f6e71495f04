# Python's get and rm deleted direct writes that were not copied

**Found by** a search for the mistake of [the S3 directory move](directory-move-deletes-unlisted-files.md) in other clients.

**How it showed.** `fs.get` of a directory took a cached listing. `fs.rm` then deletes the store's versions, and new files too once that listing has expired.

**Cause.** `cp` and `mv` synced a directory before they listed it, but `get` did not.

**Fix.** All three share that sync.

**Test.** `test_rm_after_get_deletes_no_direct_write_that_was_not_copied` failed without the fix.

**Cost.** Each `get` of a directory or a pattern makes its metadata cold, as `ringcache cp -r` does.

**Open.** A `get` of named files does not sync, and that case of the test is expected to fail. It is how datasets and `simplecache::` read, so a sync would send every such read to the store.
Not tried: remembering each downloaded version, and having `rm` compare it with the store's.
