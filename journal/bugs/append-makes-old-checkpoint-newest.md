# An append to an old checkpoint makes a rotation delete the newest

**Found by** the tester of the mount's renames. It came with [the new directory times](rewritten-directory-kept-its-time.md).

**How it showed.** On one mount, `echo accuracy >> step-1/metrics` and then `ls -t | tail -n +2 | xargs rm -r` deleted `step-2`, with no copy in the trash. A local disk keeps it.
Release 0.2.0 kept it too if the mount had run `stat` on `step-1` before the append, and deleted it otherwise.

**Cause.** `directoryTime.recordWrite` advances the time for every newer Last-Modified. The store cannot tell an overwrite from a replacement, but a mount can for its own writes.

**Fix.** The mount records its own overwrites, and dates such a file for its directory by the version that it replaced. The record begins before the upload, since a concurrent `stat` would
advance the time for good. It holds the new ETag and the first Last-Modified seen with it, so that no clocks are compared.

**Cost.** No request, and a record for each of the last 65,536 to 131,072 overwritten files. I did not time it.

**Limits.** Other mounts, and this one after a restart, still see a newer time. Another client's write of the same bytes counts as this mount's if it precedes the next `stat` of the directory.

**Tests.** `TestOwnAppendLeavesDirectoryTime`, and `TestNamespace/directory-times`, which has its overwrite and append after the reference `stat` again. Both failed without the fix.

## Other mounts

Open: `TestKnownIssuesOfDirectoryTimes/append-elsewhere`. A listing is the same whether a file was changed in place, which leaves the time of its directory, or was deleted and written anew, which must advance it.

**Failed attempt.** In a trial build, an append stored the file's earlier time and the hash of its path in its append ID, and a directory's `stat` read that with a HEAD of each file that would date it. The marked test held. I did not keep it:

- `find` in 20 directories of one file sent 50 HEADs instead of 20, where `TestWritePath` allows one for each. The first `stat` of 100 such directories took 12.5, 12.1 and 11.9 s instead of 9.3, 9.7 and 10.1 s,
  in alternating runs on three busy cores. Every walk of a dataset would pay that, since `isdir` and `opendir` call `stat`.
- It covers only a mount's appends. An overwrite, a [late close](late-close-makes-old-checkpoint-newest.md) and every other client's change still advance the time, so a rotation by time stays unsafe.

By reading, dating a directory by its oldest file needs no request, but brings back [the loss of a rewritten checkpoint](rewritten-directory-kept-its-time.md) that keeps one old file.
