# Python jobs that waited for one small request after another

Both jobs ran on three workers and the emulator with its defaults, which shared four cores of a busy machine with the client. Every tensor and sum was checked.

## `torch.distributed.checkpoint.load`

A checkpoint file has one ZIP archive per tensor. `torch.load` reads its start, its index at the end, and then its members. `BufferedReader` drops its buffer at each
seek that leaves it, so 400 tensors of 64 KiB took 2,083 requests to the sidecar. The tensors are not read in file order, so reading ahead does not help.

| Option | Verdict |
|---|---|
| A larger buffer | On paper: each random read, such as that of a Parquet page, fetches more |
| Read the whole file after enough small reads, as s3fs in effect does with its blocks of 50 MiB | On paper: it undoes the [pages](column-reads.md) of a query, and holds only for small files |
| **A file keeps its last four responses of up to 128 KiB** | 797 requests. No request is larger than before, and the bytes are of the file's one version |

| Seconds, alternating with s3fs at the store | Before | After | s3fs |
|---|---|---|---|
| Load average of about 20 | 1.37, 1.34, 1.06 | 0.68, 0.58, 0.55, 0.60 | 0.49 to 0.67 |
| Of 36 | 5.79, 4.87, 4.76, 4.94 | 2.30, 1.62, 1.19, 1.01 | 0.61 to 0.79 |

**What is left.** Two requests per tensor, each through the sidecar to a worker. The rest is torch's own time. s3fs takes the whole file of 26 MB with one GET,
so it still wins at a store whose one stream is much faster than the emulator's 90 MB/s.

## DuckDB's first scan of 100 partitions

DuckDB calls `glob`. For `*/*.parquet`, fsspec turns that into `find` with a `maxdepth`, which listed one directory after another: 2.7 s of the job's 5.

| Option | Verdict |
|---|---|
| One flat listing, as for `**` | On paper: a glob of two levels would list a tree of any depth |
| Threads | None can start at exit |
| **`find` lists 32 sibling directories at a time, on sessions of their own** | 0.32 to 0.37 s for the glob, with the same requests |

All calls of a process [share the bound](bugs/concurrent-globs-exhaust-descriptors.md). A directory is still listed after its parent, so a commit marker's files are too. All listings start within the call. `walk` is unchanged, because its caller can prune and pause.

On 200 files with four threads, the scan took 5.24, 5.35 and 4.89 s before, and 2.66, 2.72 and 2.27 s after. DuckDB with s3fs at the store took 6.0 to 7.0 s.

**What is left.** DuckDB's own S3 client took 1.4 s for such a table when the problem was found, and was not run here. The goal was 1.2 times that.
Four threads that wait for 200 cold GETs take 1.2 s with any client. Besides that and the glob, DuckDB makes about eleven calls of `info`, `modified` and `open` for each file,
each with a round trip to a worker. Saving those would take a cache of metadata in the client, which the promises rule out.
