# Reads, creates and memory on the mount

Figures are from an idle 32-core machine, with four cores for one worker and four for the mount and its readers, three alternating runs each. Every reader computes a CRC32C, which equalled that of `ringcache cat` or of the
other build. "Shared" marks figures from three cores of a machine with a load average of 30 to 80, which also ran the worker.

| Idle machine, before the request loop below | 8dba8e2 | Now | Goal or limit |
|---|---|---|---|
| 1 GiB in 8 KiB reads, GB/s | 0.10, 0.10, 0.11 | 1.72, 1.78, 1.72 | 1.8 |
| In 1 MiB reads | 3.05, 2.80, 2.62 | 2.19, 2.55, 2.24 | Over half |
| The same with the read-ahead of a mount without root | 2.83, 3.00, 3.00 | **1.22, 1.22, 1.48** | |
| Eight readers: GB/s; copies from the worker | 4.2, 4.5, 4.2; 8 | 11.0, 11.5, 13.6; 1 | One copy |
| 100 KB files per second, 16 threads | 8,472, 7,957, 7,870 | 9,083, 9,041, 9,307 | 20,000 |
| The same from the page cache | 16,220, 16,810, 16,992 | **12,358, 14,643, 15,438**, with the push that was removed | |

The final code was not measured on the idle machine. With TLS there is one shared run, at a load average over 100: 0.67 GB/s in 8 KiB reads, 0.60 in 1 MiB reads, and 3,600 files a second. The mount took 1.6 CPU-seconds per GiB, against 0.6 to 0.9 without TLS.

## Large files: the page cache for everyone

`FOPEN_DIRECT_IO` is chosen at the open, when the mount knows neither the size of the reads nor whether seven more ranks will follow. An 8 KiB direct read is a round trip of 80 µs, and 1.8 GB/s allows 4.5.

| Option | Verdict |
|---|---|
| Direct for the first open, the page cache for later ones | Rejected on paper: the first 8 KiB reader stays slow, and ranks take two copies. |
| The page cache always | Taken. `O_DIRECT` and `--direct-read-size` keep the stream. |
| A kernel read-ahead of 2, 8 and 32 MiB | 2.0 to 2.3, 2.2 to 2.6 and 2.1 to 2.4 GB/s. It stays at 8. |
| Fill pages from the mount's threads with `FUSE_NOTIFY_STORE` | Rejected [earlier](mount.md). It also waits for pages that a READ has locked, so a killed mount would never exit. |

The limit is the reader's own thread: it used 0.45 to 0.55 CPU-seconds per GiB in a run of that length, allocating, charging and inserting 4 KiB pages. Only large folios in the kernel's FUSE would lift it.

**Without root** the kernel reads only 128 KiB ahead, so every READ would wait for a worker. The mount then fetches up to eight blocks ahead (`readahead.go`). The blocks belong to the version and not to the open, since
ranks take turns at the front, and a stream for each would fetch the file several times. A single 1 MiB reader there is slower than it was with direct reads, which is what `--direct-read-size` remains for.

## Small files

**The lookup fetches the first block** if its thread has been reading the small files that it looks up. The request is the caller's own lookup, and the history records a read only at the open.
Credits bound the waste: a READ at offset 0 earns five, and a fetch costs four. So `ls -l` never fetches, a second epoch from the page cache stops after at most 64 files, and the scheme also works where all threads have ID 0.
A predictor per directory would never warm up with one directory per sample. 600 cold files took 600 GETs and 7 HEADs.

A stat must not fail or hang because the bytes do, so after 1 s or an error the mount stats. If that says "absent", it syncs first: the failed read may have counted as the path's first lookup.

**A wrong guess.** I expected the saved round trip to the worker to give most of the goal for cached files. It gave 8,000 → 9,100 a second. The time is in wake-ups, which are expensive on these virtual machines.

| Change | Effect |
|---|---|
| Push the pages at the open, which saves the READ (safe only while the file has no other open) | 8,400 to 9,900 against 9,000 to 9,300 a second. Shared, with the new loop: 31 µs less in the reader, 33 more in the mount. Removed. |
| `GOGC=800` | No gain |
| `GOMAXPROCS` of 2, 4 and 8 on four cores | 6,000, 9,400 and 11,300. go-fuse's threads hold their processors in `read`, and the workers' replies wait for one. |
| One reader through the network poller, and replies as raw system calls (`loop.go`) | Shared: 16% less CPU time in the mount for first reads, and 31% for files in the page cache. Kept. |

The loop uses go-fuse's `ProtocolServer`, whose API is marked experimental, and made the busy wait for direct readers pointless.

**What stands in the way of 20,000.** Four cores allow 200 µs per file. The reader alone takes 115 on the idle machine: it sleeps three times (LOOKUP, OPEN, READ), and allocates an inode and 25 pages.
Switches and wake-ups are 38% of its profile and 24% of the mount's. The LOOKUP is P2, and the OPEN keeps writers off a version's inode. FUSE over io_uring, which serves a request on the caller's core, is off in this kernel.

## Creating files

A create took a HEAD, the cache's listing of `name/`, the probe of the store and the PUT, in turn: 3.8 times a PUT.

| Option | Times a PUT (shared) | Store requests |
|---|---|---|
| The first three at once, in a directory with recent misses | 2.45 | 4 |
| Only the probe beside the HEAD | Rejected on paper: the probe does not bind the cache, so a file could be absent on the mount and then return elsewhere, against P2 | 3 |
| One strict listing beside the HEAD (taken) | 2.37 | 3 |

The listing starts only once the stat has taken 1 ms, and credits bound it as above. If it finds a key, fails or takes over 1 s, the lookup continues as before. The floor is above 2, because the slower of two requests takes longer than their mean.

### The audit's scenario `ordered` has not passed

It sends about 22 overwrites a second to one directory, of which a seventh are creates, and holds a third of all LIST responses for 0.5 s. The kernel locks the directory for both lookups of each such open.
I traced the mount's requests with `-all-interfaces -group rewrite/`:

| A miss | Mean | Slowest write on the mount |
|---|---|---|
| One strict listing, and the earlier search after 0.5 s | 299 ms | 16.4 s (25 s of load) |
| The earlier search beside it after 60 ms. Its listing seems to wait for the first. | 330 ms | 6.7 s (15 s of load) |
| A second strict listing after 60 ms, without a delimiter, so that it shares nothing with the first (taken) | 199 ms | 2.6 s (15 s of load) |

The whole scenario with `-all-interfaces` failed before the last change (202 violations of availability, writes of up to 184 s) and after it (223, 155 s), with no wrong answer. Both runs had three shared cores instead of six,
and even direct writes to the store took 8 s, so they do not show whether it passes on six. Without `-all-interfaces`, which leaves out the mount, it passed. The directory's lock stays the limit: about 20 ms for each cold stat,
110 ms for each `unlink`, and the misses.

## Memory

The kernel keeps an inode until the host is short of memory, and the mount kept a node as long.

| Option | Verdict |
|---|---|
| Invalidate entries | Rejected: the notification waits for the directory's lock, which a lookup holds until the mount replies. |
| `FUSE_NOTIFY_PRUNE` | Rejected: it needs Linux 6.18, and drops the pages of every file beyond the limit. |
| Evict nodes without telling the kernel (taken) | Every use of a name starts with a lookup, which adds the node again. Its ID is a hash of the path and the version, so the kernel keeps the pages. |

After 100,000, 200,000 and 300,000 files, the mount had 71, 72 and 73 MiB. An `O_PATH` descriptor of an evicted file gets `ESTALE`.

### Directories

A working directory reaches the mount without a lookup, so a directory's node cannot be rebuilt, and left only when the kernel forgot it.

| Option | Verdict |
|---|---|
| Drop it like a file's | Rejected: a shell in an idle directory would get `ESTALE` for good. |
| Find its path again in `/proc/PID/cwd` | Rejected: a caller in another PID namespace has no PID. |
| Invalidate its entry | Rejected: that drops the pages of the files under it, and `getcwd` fails there. |
| A compact record in memory | Rejected: a tenth of the size, but still unbounded. |
| Move it to a bbolt file without a name in `--spool-dir` (taken) | Its pages are the kernel's to reclaim, and a FORGET removes the record. |

Nodes in memory hide their records, and only a sweep writes, once per 4,096 directories. A transaction for each restore or FORGET would have been simpler, and writes several pages each time.

| Lookups of 100,000, 200,000 and 300,000 directories (shared, one run) | Before | Now |
|---|---|---|
| Anonymous memory, MiB | 73, 132, 225 | 20, 23, 23 |
| Seconds for each 100,000 | 24, 24, 23 | 19, 17, 23 |
| Slowest lookup, ms | 30, 30, 26 | 42, 41, 52 |

A sweep holds the table's lock, which probably is that tail. If `--spool-dir` cannot be written, the nodes stay in memory and the mount logs that.

## Second round

The idle machine was taken throughout, so all figures are from three shared cores at a load average of 45 to 120, with the builds alternating. Trust the counts.

| | Before | Now |
|---|---|---|
| 100 cold files of 2.83 MB, four threads: store requests | 181, 180, 192 | 117, 114, 112 |
| The same, files per second | 52, 57, 47 | 60, 58, 56 |
| 200 creates: store requests | 613, 615, 613 | 457, 430, 432 |
| The same, ms each | 65.3, 63.1, 63.2 | 64.7, 60.2, 61.2 |
| The same, over a direct PUT of that run | 2.09, 2.06, 2.38 | 2.19, 2.07, 2.18 |

**Files of up to 4 MiB** earn the credits for a first block too, and that lookup names 4 MiB as its range, so one GET finds the version and fetches all. It still returns after block 0. The rest of
1.1 requests a file is each thread's first file. Giving columnar files that range made a cold polars query a quarter slower, so they keep one block.

**After eight creates in a directory,** a lookup there is one strict listing of the name without a slash, which shows both the key and the keys under it. It never uses a cached answer, so any name
that it finds ends the streak. So does a listing of over 60 ms, since a store on a file system reads the whole directory for it. The gain in time is within the noise of the direct PUT (26 to 31 ms).

**Serving a request in the loop's own goroutine** was tried for OPEN, RELEASE and a READ whose block has arrived, whenever no other request waited. It was not kept. Medians of seven runs:

| GB/s; the mount's CPU-seconds | As it is | In the loop | And polling 150 µs after a READ |
|---|---|---|---|
| 12,000 files of 100 KB | 0.53; 2.64 | 0.56; 2.54 | 0.51; 2.93 |
| One 1 MiB reader without root | 0.98; 1.13 | 0.97; 1.14 | 0.84; 1.37 |

Single runs ranged over ±25%, and idle cores can favor the polling, so an idle machine should decide this again.

**Small files stay under half of the goal.** The reader used as much CPU time as the mount, and 60% of the mount's was in the kernel: the copy to the pages, the socket and the wake-ups. The scheduler was 7%. Direct reads
save the reader its pages, but add a READ for the end of the file: no faster, and half the rate in a second epoch.

**One 1 MiB reader without root** was limited by its own thread here, which took a CPU-second per GiB with the page cache and 0.35 with direct reads. A choice by what earlier opens did, as for [columns](column-reads.md), would help
from the second file on, and would cost ranks their one copy and a second epoch its pages. It was not built.
