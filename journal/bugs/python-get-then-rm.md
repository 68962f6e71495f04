# Python's get and rm deleted direct writes that were not copied

**Found by** a search for the mistake of [the S3 directory move](directory-move-deletes-unlisted-files.md) in other clients.

**How it showed.** `fs.get` of a directory took a cached listing. `fs.rm` then deletes the store's versions, and new files too once that listing has expired.

**Cause.** `cp` and `mv` synced a directory before they listed it, but `get` did not.

**Fix.** All three share that sync.

**Test.** `test_rm_after_get_deletes_no_direct_write_that_was_not_copied` failed without the fix.

**Cost.** Each `get` of a directory or a pattern makes its metadata cold, as `ringcache cp -r` does.

## Named files

A `get` of named files does not sync, and neither do `cat_file` and `open`, so `rm` still deleted a version that they had missed.

**Rejected.** A sync in each `get`: that is how datasets and `simplecache::` read, so every such read would go to the store, and fail while that is down.

**Fix** (`internal/sidecar/history.go`). The sidecar remembers the version and the time of each path's last read or open. Before a deletion it syncs those paths, and refuses
the whole call if the store has another version that is not over 3 s younger than the read by [the store's clock](marker-age-by-host-clock.md), and that the owner does not know as a write through the cache. The S3 endpoint and the mount
apply the same rule. The record is in the sidecar because every kind of read passes there, also those of forks. A refusal does not clear it, so a retry loop deletes nothing.

**Tests.** All 8 cases of `test_rm_is_refused_until_the_direct_write_is_read` failed without the fix. They replace the expected failure, which required the download itself to be current.
The other tests of `test_deletes.py` show the deletions that must still succeed.

**Cost.** A sync and a HEAD for each deleted file that the process has read, a LIST if it has changed, and up to 262,144 records of 24 bytes. A program that has read an outdated version and does not need the new one must open the file before it deletes it.

**What remains.** A process without the record cannot tell two situations apart: `rm` after another process's outdated read, and `rm` of a directly written file that nobody needs. Its calls and the store are the same in both,
and refusing would refuse every cleanup of ingested data. An evicted record has the same effect, and so has a read through another sidecar: the tester of this fix showed that with a `Client` of other settings, and a fork that preceded the first call.
A read that finds no file leaves no record either, since it has copied nothing that a deletion could complete.
`test_rm_is_refused_after_an_outdated_read_of_another_process` is expected to fail.

A tester found that `test_rm_is_refused_until_the_direct_write_is_read` skipped its check of the refusal if a refresh had found the write first. It now repeats its setup until a read misses the write, and fails if none does.
