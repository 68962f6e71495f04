# Lookups and directory times without guesses

## ENOENT (W13)

If the store took over 1 s for the probe, the cached absence stood, and further misses skipped the probe. That hid a direct write at its first lookup. The lookup now waits for the store, and gives `EIO` after
`--timeout`. Retrying under the worker's limit of 1 s would not do: a probe needs a listing that starts after it, so a store with 1.5 s per LIST would never answer. That limit is gone.

The price is what [the earlier fix](bugs/mount-probe-fails-cached-lookup.md) had bought: in an outage, misses and creations fail. `misses-during-outage` is reversed. `mkdir-with-slow-store` delays listings by 1.5 s instead of holding them forever,
and `TestProbeOfSlowStoreFails` became `TestProbeWaitsForSlowStoreUntilItsDeadline`.

## Directory times (W14)

Two kinds of program delete by this time, and they pull in opposite directions. Cleanup by age needs a changed directory to seem new. Rotation of checkpoints needs an unchanged one not to, or it deletes the newest.

| Case | The design | Built |
|---|---|---|
| First `stat` | The newest Last-Modified of one page | The same, and that of the first key of each subdirectory. Otherwise `run/` with a new `step/` in it seemed old. |
| Only files were added | The moment of the `stat` | Their Last-Modified, so that the order of checkpoints is not the order of the stats |
| A file was overwritten | Advances | Does not, as in POSIX |
| Any other difference | The moment of the `stat` | The same at first, which [broke rotation](bugs/check-of-the-mount.md). Now the latest time that is known to precede it. |
| 1,000 entries or more, or no listing within 3 s | New | The present at each `stat` |
| First `stat` with over 64 subdirectories | | The moment of that `stat` |

Rejected on paper: taking every first `stat` for a change, which makes a resumed job delete its newest checkpoint; and one recursive listing for the subdirectories, which can start a view of a whole dataset.

`tar` compares a directory's times before and after reading it, and keeps it open meanwhile. So a thread that has an uncomparable directory open gets the time of its open. Pinning it for everyone would let one
long-lived descriptor make it seem old; in a sidecar, where all threads have ID 0, that can still happen. GNU tar 1.34 and 1.35 and rsync succeed on 1,500 files.

**Open.** A deletion before the first `stat`, or between this mount's own change and the next `stat`, leaves no trace. Uncomparable directories sort in the order of their stats.

**Cost.** `os.walk` of 111 directories took 113 store requests before and after. In three alternating runs it took 3.97, 4.72 and 4.42 s cold, against 1.09, 3.42 and 1.69 s now, probably because the subdirectories are
listed in parallel. Warm, it took 0.13, 0.51 and 0.47 s, against 0.30, 0.90 and 0.66 s. The first `stat` of a large directory took 0.23 s, and the next 4 ms.

## An unlink at a paused worker (Failures 30)

An unanswered delete is checked each second, and returns once the store lacks the key. A lookup in its directory then waited 1.8 s instead of about 11. `mkdir` cannot do the same, because its marker looks like another
mount's, and the delete of a rename is in the shared mover. Both stay open.

The deletes of `unlink` and `rename` also lost their `--timeout`, which a copy of a large object to the trash exceeds (`slow-trash`).

## Rotation of large directories (second check)

This replaces the last two rows of the table above. "The present at each `stat`" sorted directories in the order of their stats, so a rotation deleted `step-10` and kept `step-9`. I reproduced that with 1,001 files,
10,001 files and 65 subdirectories. Directories older than the mount were tied, which a stable sort resolves by name, with the same result.

| Option | Verdict |
|---|---|
| A failed listing fails the `stat` | Taken, after `--timeout` instead of 3 s. The root is exempt: it has no siblings, and health checks stat it. A denied subdirectory only makes its parent a sampled one. |
| Compare more pages | Taken, up to 9,999 entries. It only moves the limit. |
| The evidence plus 50 years | Ordered and never old, without any state. Rejected on paper: `rsync -a` and `mv` would copy that time to a local disk, whose own rotation would then delete its newest checkpoint. |
| The present minus a millionth of the age | Rejected on paper: the time between two stats outweighs the difference |
| The same from a shared anchor that advances in steps | Rejected on paper: a rotation can straddle a step |
| The anchor is the present, or the earliest that a later change has had in the last one to two minutes | Taken (`recenttimes.go`) |

With the last, any two stats within a minute are in the order of the evidence, whoever makes them. The newest directory never lags. Under uninterrupted stats each older one can lag two more minutes, so the lag is
cut off at an hour. No scheme without a future time can order stats at any distance and also stay recent. The same compression, anchored at the mount's start, orders the directories that precede it. Their true times
would have exposed them to a cleanup that misses a deletion.

**Cost,** with `up`'s latency on busy cores. 3,000,000 files: 2.4 s for the first `stat`, then 1 to 4 ms; the ten pages are read again at most once a minute. 9,000 files: 2.0 s, then 7 to 15 ms.
`tar` and `rsync -a` succeeded on 10,500 files, most of them excluded by a pattern.

**A wrong guess.** I expected `large-directory` to pass unchanged. It required a time after a file just created, but its dataset is from 2024, so the time is 95 s before the present. It now requires under 5 minutes, a time that
advances for other threads, and a constant one for the opener.

**What remains.**

- A sampled directory sorts as newer than a compared one, so a rotation across the limit can delete a smaller, newer checkpoint. That follows from "never seems old". At `e32fee3` the writing mount had that order
  right. Marked in `TestKnownIssuesOfMount/rotation-across-sampling-limit`.
- A sample orders checkpoints that were written one after another. It misses another client's later change beyond the first 9,999 entries (999 for a minute after a full sample) or 64 subdirectories.
- Compressed times differ by microseconds, so a program that compares seconds or milliseconds sees ties or the order of its stats. Other clients' changes within one second are tied.
- The order can break for stats over a minute apart, or at the cutoff, which takes about 30 sampled directories under an hour of uninterrupted stats.
- `ls -t` lists an entry whose `stat` fails as the oldest, and only its exit status tells.
- In a sidecar all threads have ID 0, so one open descriptor of a sampled directory holds its time for everyone.

## A rotation across the sampling limit

This was the one loss that the fix of directory times had added. Without the whole listing of a sampled directory, any time for it is wrong for some content: an old one lets a cleanup by age
delete it, and a recent one lets a rotation delete its newer sibling.

| Option | Result |
|---|---|
| No sampling | The `stat` of a dataset's root would list all of it: 3,000 LISTs for 3 million files. Rejected. |
| Higher limits | They move the case, and each `stat` of a growing directory pays. Rejected. |
| Report the sample's own time, and check the whole listing at the first delete | Only the sampled directory could then be wrongly chosen. But its time would stop advancing, which breaks programs that reread a directory when its time changes. Rejected. |
| List the rest only when a sibling's time conflicts | `ls -l` of a bucket's root would list every dataset, and a fallback is still needed above some size. Rejected. |
| **Keep the times, and copy to the trash what a wrong order can have condemned** | Chosen |

A delete keeps a copy, with the reason `misordered`, if the file or a directory above it changed after all that the sample of a sibling shows, and the mount has reported both times in the last 15 minutes.
Each such delete renews that period. A rotation among checkpoints of one size, sampled or not, takes no copy. The cost falls on a program that examines a large dataset and a newer directory
beside it, and then deletes in the latter. The order itself stays wrong, and is a known issue. Two sampled siblings are still ordered by their samples, without a copy.

[A check](bugs/check-of-the-streaming-mount.md) widened the copy to directories of one depth, and to a victim that is renamed first. A sort across depths still gets none. One rule for the whole mount would close that, and
be shorter: copy whatever follows any recently sampled directory. But `rm -r` examines each directory, so a job that examines its dataset once per epoch would keep every rotated checkpoint for 7 days. That was not built.

## One rule for wrong orders

The two rules above (one parent; one depth within a minute) left a loss for each sort that they had not foreseen: across depths, stats a minute apart, a delete over 15 minutes after the sort, two sampled
siblings, and a full table. Each guessed which times a program had compared, which FUSE does not show. Both are deleted.

**A delete keeps a copy if the mount has reported a sampled time since the file was written, for a directory that does not contain the file.** It has no timeout, and needs no record of the victim.
"Since" has 15 minutes of slack, for the files that an unfinished checkpoint gains after the sort, and for the store's clock. A rename gives a file a new Last-Modified, so a rename that would end
the protection makes the copy itself. The state is 16 paths and times. The code went from 151 lines to 60.

| Option | Verdict |
|---|---|
| Report the sample's own time, which is never too new | The victim is then always the sampled directory, so the rule is local. But an ingest directory would seem unchanged forever, and a cleanup by age would delete it. Rejected again. |
| Copy every delete from the first sampled `stat` on | It needs no slack. But one `ls` of a dataset would cost a copy of every temporary file until the unmount. Rejected. |
| Spare files that precede the sample | A victim is a whole directory, whose older files are lost with it. That needs the reported times of all ancestors, which were the special cases. Rejected. |

**Cost.** A job that examines a large dataset once pays for the files that exist by then. One that does so each epoch, on the mount of its checkpoints, keeps each rotated checkpoint for 7 days, and so does a rotation
of checkpoints that are themselves sampled. `rm -r` of one large directory takes no copy. Not covered: a delete through another client than the mount that gave the times, and an overwrite.

`misordered-rotation` required that an older sibling got no copy, which this rule gives up. It now requires copies at three depths and after two renames, and none before the `stat` or inside the sampled directory.

[A check](bugs/check-of-the-last-losses.md) found that the sampled directory can be the victim too, and extended the rule to its own files.
