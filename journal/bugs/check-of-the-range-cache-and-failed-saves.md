# Check of the mount's range cache, a directory's stat and failed saves

A model that had not written them checked 30089e6a, e0bce608 and 4d5c33bf on real processes, which shared four cores of a busy machine. It found no wrong answer, and changed no code or test.
The fault runs were made on 5f44d663, and again on bbf58de8.

## The range cache

Its key has the path, ETag, size and Last-Modified of the open's version, and it copies each range before the buffer is released. A hit leaves the stream and its offset alone.

| Promise | Check | Result |
|---|---|---|
| P2, P3, P4 | Eight threads read fixed ranges of four files on a default and a strict mount, built with `-race`. Each word named its version and offset. Four writers overwrote them with the same size: directly, with a sync, through S3 and on the mount. They also deleted, renamed, appended and truncated. Two runs had 1,364 changes, and 18 kills and pauses of workers. | 166,138 reads, no wrong byte, no outdated open, no race. 101 opens ended with `ESTALE`. |
| A reader sees a change in place | 30 changes, each read before and after its `close` | Correct |
| The earlier prefetch changes no result | 240 pyarrow queries, six at a time, of eight versions of one size, with `-race` and two kills | Correct |
| A revoked key reads nothing | An open of a file with cached ranges, 2.5 s after its grant was removed | `EACCES` |
| At most 128 MiB | 1.6 GB of distinct ranges, two runs | Resident memory rose from 32 to 180 MiB in the first 400 MB, and ended at 188 to 190. 28dbbd8 ended at 45. In the longer run, it fell to 34 after five idle minutes. |

Without the version in the key, the first check reported 842 wrong results in 6 s, and `repeated-column-reads` failed.

**`usesPageCache` is as strict as before.** Its second read is now another range, which only the page cache can answer. `column-reads` fails if columnar files always bypass the page cache, and if they never do.

## A directory's stat

After the `stat` of a parent, 28dbbd8 missed the later direct writes in three of three tries. Neither 4d5c33bf nor e32fee3 did, so the changelog needs no line.

The fix has a cost. The table has the first `find` of a tree that was just written directly, with 20 ms for a store request. Each cell is the range of three alternating runs.

| LISTs; seconds | e32fee3 | 28dbbd8 | With the fix |
|---|---|---|---|
| 40 subdirectories | 19; 0.47 to 0.51 | 17 to 19; 0.12 to 0.17 | 82 to 84; 1.32 to 1.41 |
| Three levels of three subdirectories | 41; 1.06 to 1.26 | 41; 0.62 to 0.69 | 94 to 95; 1.54 to 1.76 |
| A chain of 12 directories | 14; 0.34 to 0.38 | 14; 0.38 to 0.43 | 91 to 92; 2.25 to 2.61 |

In another three runs against 28dbbd8, `du` and `os.walk` cost what `find` does. There 28dbbd8 mostly took 44 LISTs for the 40 subdirectories. `ls -l` took 84 to 87 LISTs instead of 43 to 45 for those,
32 to 34 instead of 22 to 24 for the three levels, and 26 instead of 13 for the chain. An immediate second walk took at most two. Two trees of old files took no more LISTs than with 28dbbd8.

P6 needs one LIST for each new directory. The others date subdirectories, and **are quadratic in the depth**, because the `stat` of each level descends to the first key again.
The mount could keep the times of a descent. That was left out: an outdated time can misorder a rotation of checkpoints.

## Failed saves and copies

Eight processes wrote 5 KB to 36 MB, half of the time over an existing object. On the mount they used `cp`, `mv` of files and directories, `tar`, `rsync` with and without `--inplace`, appends and `torch.save`.
They also used Python's `open`, `put`, `cp` and `mv`, and `ringcache cp`. Two runs had 39 faults: killed and paused workers, store errors, throttling, dropped requests, lost responses and cut bodies.
The store's object was compared after each operation, and after the run for those that had failed.

| Result | Operations | The store held |
|---|---|---|
| Success | 1,392 | The new object |
| Error | 114 | No object, as before |
| Error | 68 | The old object |
| Error | 49 | The whole new object |
| Error | 1 | No object, because `tar x` had unlinked the old one first |

No object was partial, and no move lost its source. safetensors, DuckDB and polars were not run.

A failed program can still leave a partial file on the mount:

| Case, one run each | The store held | The manual |
|---|---|---|
| The source of `cp` becomes unreadable, and `cp` closes its destination | The first MiB, with the old object in the trash | Said so |
| A writer is killed during an overwrite | The old object | Said so |
| The mount is killed | The old object, or none | Said so |
| **A writer of a new file is killed** | The partial file, as with e32fee3 | Covered only overwrites, and now has this case |

The fault runs left 18 and 14 incomplete multipart uploads, whose causes were not traced. The manual named only a killed mount as their source.
