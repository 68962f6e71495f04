# Real programs on the mount and in Python, and the faults of e32fee3's byte path

Three workers, the emulator and the clients shared four cores of a busy machine.

## Under faults

Four processes ran jobs with new random data: PyTorch and safetensors saves and loads, WebDataset, PyArrow, DuckDB, polars, `cp`, `mv`, `tar` and `rsync`. They used two mounts
and the Python package. Each written byte was compared with the store's, and each read with its source. Every 10 s, a worker was killed, stopped or paused, or for 6 s the store
returned errors, dropped requests or responses, or cut bodies.

| Run of 240 s, with 24 faults | Correct jobs | Incomplete listings | Slowest job |
|---|---|---|---|
| Before the fix of [a directory's stat](bugs/mount-stat-takes-first-listing.md) | 197 | 3 | 17 s |
| After it | 199 | 0 | 17 s |

The other jobs, 37 in the second run, ended with an error, nearly all while the store failed. A [later run](bugs/check-of-the-range-cache-and-failed-saves.md#failed-saves-and-copies) checked what such jobs leave in the store. No acknowledged write was lost, and no byte was wrong.

**A wrong lead.** An earlier run once read a checkpoint as empty from the store. The check's forked processes shared one HTTP connection, and that alone gave empty bodies in 7 of 12 tries.

## The faults that real jobs met on e32fee3

Each figure is one run unless it lists more. The model and the checkpoint are `bench training --scale 0.25`.

| Fault | Now |
|---|---|
| Cold Parquet queries fetch four times the bytes | [1.1 to 1.3 times](column-reads.md) for DuckDB on the mount. polars on the mount was not repeated, and took five times. |
| The reload of a checkpoint comes from the store | 0.00 of 0.41 GB, through all four interfaces |
| Each rank takes its own copy of a model | Of eight ranks' copies, 1 on the mount and 1.2 to 2 through a gateway. **Still 8 in Go and Python.** |
| Two thirds of the bytes cross zones | 0% in each read phase |
| A cold model arrives slowly tensor by tensor | 0.66 s against 0.58 in file order natively, and 1.06 against 0.85 in Python. On the mount 1.04 against 0.35, but 0.93 when warm too. |
| Two cursors get a third of one's rate | 0.55 to 0.83 in Python, cold, three runs |
| 500 idle files cut a cached read to 40% | 0.09 to 0.10 s against 0.08 to 0.09, three direct reads of 256 MiB on the mount |
| The mount's memory is unbounded | [Bounded](mount-reads.md#memory), and not measured again |
| 200 small files take 3.6 times as long as PUTs | 2.0 times. A missing file still takes 26 ms (P6). |
| An overwrite fails with a full `--data-dir` | 20 MiB were stored by a worker of 128 MiB, over S3 and natively |
| WebDataset has no handler for `ringcache://` | It has one. |
| polars gives `FileNotFoundError` for `ringcache://` | **Unchanged.** polars takes the URL for a local path. |

## Two suspected regressions

Neither was reproduced. The builds alternated.

| | e32fee3 | Now |
|---|---|---|
| Warm `unet3d` natively, stall in seconds, two cores each for the workers and the clients | 0.287, 0.322, 0.308 | 0.243, 0.283, 0.292 |
| The same at half scale, on four shared cores | 0.177, 0.172, 0.174 | 0.159, 0.163, 0.203 |
| Cold 100 KB files a second on the mount, 64 `cat` processes, one worker | 1,736, 1,758, 1,637 | 1,885, 2,027, 1,909 |

Python's clients take 1.14 CPU-seconds per GB for a warm model, and Go's 0.49. The benchmark's own `zlib.crc32` is 0.52 of that difference of 0.65, so the package was left as it is.
