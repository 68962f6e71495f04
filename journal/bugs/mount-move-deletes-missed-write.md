# A move out of the mount deleted a direct write that it had not copied

**Found by** the testers of the mount and of the connectors. One `ls` during `mv` was enough. So were an earlier read of the
same name, `mv d/* out; rm -r d`, and a directory that was listed as empty. Repeating `rm` always deleted the file, and the
guard ended silently after 24 hours or 262,144 files.

**Cause.** The guard inferred a copy from "every file of the last listing was opened", and admitted everything without a record.

**Fix** (`internal/cli/fuse/history.go`). For each name and version, the mount records the last listing that omitted it. It
refuses to unlink a direct version that a listing or an open may have missed, until it has been opened. Evicted
records are merged into an interval per directory, within which every direct write is refused.

Counting every listing for ever was rejected. The owner remembers only its recent writes, so a job that polls its
checkpoint directory could not delete old checkpoints that came through the cache. A listing therefore counts for 10 minutes,
and for ever if it was empty or a file under it has been read since.

**Tests.** `TestNamespace/missed-direct-write` and `copy-of-empty-directory` failed before the fix. `TestHistory` covers
ages and eviction. `plain-removal` used to require that a direct write just after a listing is removed, which is
the refused case. It now writes before the listing. The three scripts hold.

**Cost.** With a listing just before each write, `rm` of the unread file was refused for 20 of 20 direct writes (0 before) and
0 of 20 writes through the cache. The history holds 8 bytes for each of up to about 8 million listed names.

## A store whose clock is ahead

With a lead of over 2 s, a missed write seemed to follow the listing, and was deleted. The mount now bounds the lead by the `Date` of a probe of the store, at most once a minute
and only while it removes files (`storeclock.go`). `TestMissedWriteOnStoreWhoseClockIsAhead` failed without that. It fakes the probe, since the emulator has no clock of its own.
It costs one LIST a minute, which delays an `unlink` by at most 1 s. If no probe has been answered, the 2 s are still assumed.

## A listing that was forgotten

An incremental copy that found nothing to do was forgotten after 10 minutes. Those now start at the first listing that shows the missed version, which for a poller is its next one, and for a move is the removal's own.
Two new cases of `TestHistory` failed before that. Its case of a poller had a single listing, which was the very situation of the bug, and now has three.
The cost: a cleaner whose previous run missed a direct write, and that removes it unread in the first run that lists it, gets `EBUSY` for 10 minutes.

## A restored write of the mount itself

The tester of the mount's last fixes deleted a file that the mount had written, and restored it directly. A copy missed it and `rm -r` deleted it, since the mount's own last version was always exempt. It no longer is once a
listing that began over 1 s after the write has omitted it. `TestOwnWriteExplainsOnlyAListingThatBeganBeforeIt` failed before that. It costs 8 bytes for each recorded open.

The tester of that fix paused one `scandir` for 20 s, and the loss returned: every later listing was assumed to have taken as long as the slowest. Each omission now has its listing's own start.
`TestEachListingHasItsOwnStart` failed before that, and the tester's script holds. It costs 8 bytes for each name that a listing has omitted.

## Revalidating at the copy

A copy that misses nothing needs no record. A prototype synced each directory before the mount listed it, and neither `move-across-remount` nor `move-beside-reader` showed. Another only sent one shared LIST,
the least that a comparison with the store takes. Three alternating walks of 100 cached directories that read their 1,000 files, on the emulator with its default latency and a busy machine:

| Before each listing | Seconds |
|---|---|
| Nothing | 1.7, 0.8, 0.8 |
| One LIST | 4.7, 3.6, 3.8 |
| A sync | 7.2, 5.8, 6.4 |

Both were dropped. A listing does not say that it belongs to a move, so every epoch of every job would pay, in store requests too. Neither covers a file that is copied by name. Comparing at the removal is already done, by the
condition on the DELETE and the sync in `rmdir`, and finds nothing here: the cache agrees with the store by then.

## What remains

An `unlink` does not say which copy it completes, or whether there was one. In each row the mount receives the same requests and sees the same store in both situations.

| Test | Must be refused | Must succeed |
|---|---|---|
| `TestKnownIssuesOfMount/move-across-remount` | `rm -r` on a new mount, after a copy elsewhere has missed a direct write | `rm -r` of any directly written tree on a new mount |
| `TestKnownIssuesOfMount/move-beside-reader` | A copy misses a file, another program reads it, and `rm` follows | A copy misses it, a second copy reads it, and `rm` follows. That is the documented remedy for `EBUSY`. |
| `TestKnownIssueOldListingOnlyCopyIsForgotten` | An incremental copy lists and finds nothing to do, `ls` shows the missed file, and `rm` follows an hour later | A job polls its directory, and removes an old checkpoint an hour later |

Refusing in doubt would refuse the right column. In the first row that is every `rm` of ingested data that the mount has not read, and in the second it leaves no way to finish a move.
Three narrower rules were considered and not built:

- Refusing on a new mount what was written in the 10 minutes before its start fails a job that starts by removing the last run's output, and misses every later removal.
- A history on disk covers a restart on one host, and no other mount.
- Counting only the opens of the remover's session fails a cleaner that runs beside the consumer. A sidecar sees no sessions at all.
