# Review of the manual for 0.2.0

## Problem

The features of 0.2.0 had each added a paragraph, and the manual had 29,200 of its 30,000 words. This review followed the new parts on
`ringcache up --zones 3`, and removed what `--help`, another page or a comment already says.

## What was run

| Part | Result |
|---|---|
| `policy set`, `ls`, `rm`, `status`; overwrite, delete and retried write under `--immutable` | As documented. The recipe for erasing data gets 403 under that rule, which the manual now says. |
| A 20 MB write and its reload | No GET at the store |
| `preload`, `status` and Python's `prefetch` with a zone | As documented. An unknown zone logs a warning and uses all zones. `status` names no worker's zone. |
| `--cache-dir` on a worker that had a tier in `--data-dir` | The old tier is unused, and any `evict` deletes it, even of another prefix. The manual's sentence was unclear. |
| `rm --permanent`, `trash purge`, `evict` | No file of a worker had the key afterwards |
| A new key and a broken keys file | Both applied within 2 s |
| `bench training` (retinanet and checkpoint, scale 0.05, Python, TLS), `bench faults` (3 workers) | Both completed on one shared core. 12% of the cold retinanet bytes crossed zones, and none of the warm ones. The cause was not examined. |

## Details that left the manual, and still hold

Benchmarks:

- The floor counts a refresh for the part of its life inside the measurement. It is estimated from a sample above 8,192 pages, or 512 in a merged report.
  Its price takes the cheaper of a LIST and HEADs for each page. A DELETE is free.
- `saturated-store` allows 125 connections per worker. `--store-max-concurrency` and `--store-max-connections` replace its limits.
- `overload` draws cold reads, listings, syncs, writes and a client timeout, on a throttled, a saturated, a slow and a connection-limited store.
- `peak-hot-path` and `peak-hot-listing` put 30% of the operations on one stat or listing. `memory` and `refresh` use 7 and 21 million files, `cold-file` 10 GiB,
  `checkpoint` 64 clients, and `listing` and `stampede` 5 million entries, the latter with 3,000 clients.
- A result file has under 200 KB for seven minutes, and includes the ramp. Its latencies by second are rounded up by at most 6.25%.
- Generators never communicate. In the mix each has its own slice of the training files, and all share the partitions. In `peak` they share everything.
  Each measures its share of the workers, and refuses a run that needs more connections than its limit on open files.
- To compare servers under another congestion control without changing the machine:

```sh
sudo unshare --net sh -c 'ip link set lo up && sysctl -q net.ipv4.tcp_congestion_control=reno && ringcache bench compare read-large'
```

Workers:

- Staged parts take at most the size of the larger tier. Written blocks replace only unread written blocks, and blocks that have been idle for 30 minutes or more.
- An idle worker splits the GETs that a reader waits for into four. A prefetch never counts as a lookup or a read, and each reader at a gateway makes its own lookup.
- A frequently read block is copied to a second worker, and a very busy one to all.
- To tell a saturated store from a slow one, workers briefly halve their requests at the same moment. A prefetch gets a client's share of the store once that client waits for it.
- The second half of the reserve of file descriptors is for peers, the store and the disk tier.
- The home of a commit marker reports the confirmed version to the rounds of views, and forgets it when any worker reads another. A view that is opened ahead of listings
  confirms its markers together, and is then listed once more.
- A view's successors keep its split keys. A sharer that watches few view servers polls them itself. A server spreads its refreshes over the period.
- Unless there is a backlog, a protocol event runs on the goroutine that causes it, because waking a thread costs more.

## The second review, with an upgrade from e32fee3

A model that was new to the project followed the manual on three cores, once. The manual used *view*, *fingerprint*, *takeover* and *long rule* without defining them, so it now has a page of concepts.

| Check | Result |
|---|---|
| Upgrade of three workers with 306 objects (106 MiB), two pins, two keys and an unfinished multipart upload | All bytes came from the old disk tier and were equal. The pins stayed, and the upload completed. `TestUpgrade` passed. |
| The documented rollback | **0.1.0 refused the keys file,** because of the `pin` field that the upgrade adds. The steps now remove it. |
| Flags and defaults of all commands; the Go client's exported names | Only `bench worker-death`, `--direct-read-size` and the phases of `bench overload` differ |
| e32fee3's scripts for six S3 clients and moves, with and without TLS | All passed |
| Its Python tests | 458 passed and 327 failed. Over 300 of those write through a local cache or break a new rule for transactions, as the changelog says. The others patch private names, count probes, or assume a smaller read-ahead. |
| Its mount tests, until a timeout of 450 s | Three changes were missing from the changelog, and [one was a bug](bugs/mount-probe-fails-cached-lookup.md). `equal-append-before-lost-reply` waits for an upload that never came, which was not traced. |
| The keys file, a configuration file, `policy.json` and a list of paths, in 89 variants of encoding and spelling | None was misread. Secrets and IDs are compared exactly. |

The changelog had claimed faster checkpoint saves, which [the runs](training-benchmark.md) do not show, and a factor of two for a large ring's load, which rested on single runs under unequal load.
