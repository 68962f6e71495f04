# A rewritten directory kept its old time, and a rotation deleted it

**Found by** the tester of the mount. The reviewer of the clients found the cases with subdirectories and after a remount.

**How it showed.** A mount had run `stat` on `slot-0`. Another client removed it and wrote it again with the same names. A rotation by time then deleted it, the newest
checkpoint, with no copy. After a remount, checkpoints two seconds apart had equal seconds, so `stat -c %Y | sort -n` put `step-10` before `step-9`.

**Cause.** A time advanced only if the hash of the names changed, to imitate POSIX, where an overwrite leaves it. Subdirectories were dated only then too.
Times from before the mount's start were compressed into the microseconds before it.

**Fix.** A directory's time is never before that of its newest file, or of the first key of a subdirectory, and is not raised to the mount's start.
The store cannot tell an overwrite from a replacement, so an overwrite now advances it. The mount that renames a directory dates it from the sources that it copied, and ignores
every Last-Modified up to the store's time after the copies.

**Tests.** `TestDirectoryTimesFollowTheStore`: `rewritten-directory`, `seconds-after-remount` and `rename-without-stat` failed without the fix.

**What failed.**

- The review's trial listed each subdirectory at every `stat`. A listing that no user has asked for is never cached for a new directory, so a repeated `stat` went from
  1 to 5 ms to 33 to 48 ms with 8 subdirectories, and sent a LIST for each. The mount now remembers each first key, and lists again only if its cached stat differs (`repeated-stat`).
- The trial carried the old record through a rename. That keeps the bug for a directory that is rewritten and then renamed without a `stat`.
- By reading, its comparison with the previous newest entry is wrong for a sampled directory, whose sample alternates between ten pages and one.

**Cost,** as medians of 21 stats in three alternating runs, with `up`'s latency. 8 subdirectories: 0.9, 1.0 and 1.6 ms before, and 1.6, 1.5 and 2.0 ms now. 64: 1.6, 1.2 and 1.8 ms,
and now 2.6, 2.6 and 3.0 ms. A cleanup by age now sees the true age of a directory that precedes the mount.

## An exact time for every directory

A sampled directory (10,000 entries, or over 64 subdirectories) can still sort wrongly. I built the mount without both limits, with 64 parallel listings. One run each:

| Directory | Exact, first `stat` | Exact, repeated | Sampled, first `stat` |
|---|---|---|---|
| 1,000,000 files | 6.5 s | 0.12 to 0.14 s | |
| 5,000,000 files | 8.3 s | | 2.1 s, then 1 to 2 ms |
| 1,000 new subdirectories | 0.83 s | 0.44 to 0.60 s | 0.3 s |
| 10,000 old subdirectories | 4.1 s | 2.2 s | |
| 200,000 old subdirectories | 9.8 s | | 2.1 s |

That build listed the subdirectories at each `stat`. With remembered first keys, it would send one cached stat for each instead. I expected 5,000,000 files to reach `--timeout`, and they did not.
But `isdir`, `realpath` and `opendir` all call `stat`, FUSE does not show which of them uses the time, and `ls -l` of a bucket's root would list every dataset. Some size always exceeds the timeout,
and such a directory could then not even be opened. So sampling stays.

**What stays open.**

| Test | Two histories that a bounded `stat` cannot tell apart |
|---|---|
| `TestKnownIssuesOfMount/rotation-across-sampling-limit`, `TestKnownIssuesOfDirectoryTimes/misordered-delete-elsewhere` and `change-beyond-sample` | The entries beyond the sample are old, or one is new. |
| `TestKnownIssuesOfMount/deletion-before-first-stat` | A key was deleted, or never existed. |
| `TestKnownIssuesOfDirectoryTimes/rename-elsewhere` | The keys were copied by a rename, or written anew. |
