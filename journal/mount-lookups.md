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
