# A newcomer's trial of the 0.2.0 manual

The newcomer was a model that had not seen the project. It read only the README, the changelog, `docs/` and `--help` until it had
worked through the tasks below, and then checked its corrections in the source. Everything ran on three cores of a shared machine, against the emulator. Each figure is of one run.

## What worked as written

| Task | Result |
|---|---|
| Quick start, and the README's training loop | Both ran unchanged, apart from the ports. PyPI was unreachable, so pip ran with `--no-build-isolation --no-deps`; the `[torch]` extra was not resolved. |
| `ringcache bench` with the defaults of `up` | 5.38 store requests per 1,000 operations, p99 4.3 ms, no error or wrong answer |
| A DataLoader while a direct writer rewrote 100 files five times | 2,300 samples, none mixed or older than an earlier one. All were current 11 s after the last write. |
| Three workers by hand, with a keys file | The grants applied as documented. |
| Upgrade from 0.1.0, and the rollback | Ready after 12 s, with the disk tier and the pin. Each mixed pair of releases gave an error with both versions. |
| Strict reads | They saw a direct write at once. A stat took 26 ms instead of 1.2 ms, on a store with 20 ms of latency. |
| 412 `ObjectChanged`, and `EBUSY` from `rm` | Both ended after a read of the file. |
| `trash restore`, after a delete and after an overwrite | The ingested bytes came back. |
| Metadata size | 191 bytes per file, entries and views together, for 202,000 files. The manual says about 200. |

## Where the manual failed

| Question | Problem | Change |
|---|---|---|
| How do I erase a user's data? | After `rm --permanent` and `trash purge`, `grep` found the bytes in two workers' disk tiers. After `evict` it still found them in one: a segment is append-only, and stays while it has another live record. | The steps now include `evict`, deleting `blocks` during a rolling restart (after which `grep` found nothing), and noncurrent versions. |
| How do I notice a destroyed ingest file? | The manual pointed to the reason `missed`. But a client that read version 1 and then overwrote version 2, or deleted it with `If-Match: *`, left the reasons `overwritten` and `deleted`, logged at INFO. The guard sees only unconditional S3 deletes. | The trash page says so, and has a section on recovery. |
| What do 100 million files need? | The facts were on three pages, and none gave a worker count. | An example, extrapolated from the run with 7 million entries per worker. It has not been run. |
| How do I connect to workers started by hand? | The page used `keys.toml` and "native client" without introducing them, and named no variables. | Added. |
| How do I upgrade in Kubernetes? | The manifest selected the image 0.1.0. A rolling update would stall, since a new worker waits for the old ones. | The tag, and a step. No pod has run. |
| Troubleshooting | It had no rows on the trash, strict reads or a rollback, gave the wrong ring format, and repeated the mount's table. | Rewritten. Each quoted message of ringcache was found in the source or seen in a run. |

## Wrong guesses

- The first `bench` took 88 store requests per 1,000 operations, with a p99 of 51 ms. The newcomer had limited each worker to 1 GiB of memory and 1 GiB of disk,
  and was using the cores for other tasks. 39,384 of the requests were GETs, against 422 with the defaults, so the data evidently did not fit. The report does not say that.
- The first rewrite told users to repeat `rm -r` after `Directory not empty`. Tried, the second attempt gets `EBUSY`, because the new file is still unread.

## Not built

`evict` could overwrite the records that it removes. That would not be erasure: records of replaced versions, and those of a stopped worker, are
in no index that `evict` walks. A complete solution needs a compaction of segments, so the manual gives the restart instead.
