# The memory tier on huge pages

## Problem

A cold fill took over 3 CPU-seconds per GB on a new worker, four fifths of it in the kernel. [The training benchmark](training-benchmark.md) blamed the disk write,
from the shares of kernel time. **That guess was wrong.** A profile of cold `unet3d` (1.05 GB, four busy cores) had, in ms per GB:

| Step | Before | Least that the hardware needs, and how it was counted |
|---|---|---|
| Allocating the 4 KiB pages of the memory file | 1,480 | 32: populating huge pages, in a loop |
| Receiving | 510 | 120 to 250: one copy, and the acknowledgments |
| Sending | 420 | 450: a memory hit under BBR |
| Writing to disk | 370 | 100: a direct transfer from huge pages |
| CRC32C | 100 | 45: from the CPU cache |
| The rest, mostly the scheduler | 620 | |

A full tier paid the same for every record that was not a whole block, because only those reused pages. Block 0 of each file also went through the Go heap, so
a file of 323 KB was zeroed, copied twice, and faulted in page by page.

## Options

CPU µs per MiB, three loops over 512 MiB:

| Mapping | Populate | Discard half of it |
|---|---|---|
| Memory file (before) | 947 to 1,078 | 310 to 356 |
| Anonymous, small pages | 399 to 481 | 111 to 122 |
| **Anonymous, huge pages** | 30 to 33 | 402 to 453, with the split |
| The same, where the hypervisor has not backed the memory | 863 to 3,320 | |

- **`MADV_COLLAPSE` on the memory file** would have kept `sendfile`. It was rejected on paper: punching a hole zeroes a referenced huge page in place, and nothing tells whether a split has succeeded.
- **Huge pages under the old fixed slots** would hold 1,088 KiB for a record of 323 KB. So extents are cut from chunks in order, at their own size.
- **Size classes** would leave a partly used huge page for each class. A freed extent is instead a spare for any record that fits, and otherwise a hole until its whole chunk is free.
  Holes are marked `MADV_NOHUGEPAGE`, or `khugepaged` would fill them. `MADV_COLD` splits their huge pages at once; `thp_split_page` confirmed that.
- **Touching the whole tier at the start** would hide the cost from the benchmark, and make every idle worker take its limit. Not built.

Anonymous memory has no `sendfile`, so hot blocks go through `vmsplice` and `splice`. A pipe is emptied before its writer waits, so slow readers hold none.

## Results

The arena by itself, with block 0 received in place, on four busy cores at half scale, alternating. [The training benchmark](training-benchmark.md) has the whole comparison.

| | Before | After |
|---|---|---|
| Cold `unet3d`, worker CPU-seconds | 3.13, 3.48 | 1.90, 1.62 |
| Cold `retinanet`, the same | 7.15, 7.49 | 5.33, 5.82 |
| Hot blocks under Reno, GB per worker CPU-second | 3.34, 3.09 | 5.05, 6.45 |
| The same under BBR, which copies | 1.73, 1.68 | 1.70, 1.79 |
| Fill of a full tier of 512 MiB, with the queue of writes | 0.50, 0.41 | 0.50, 0.49 |

**A full tier gains nothing for whole blocks,** because it already reused their pages. One worker of 1 GiB on an idle 32-core machine, by the method of [direct I/O](disk-tier-direct-io.md):

| | GB/s | GB per worker CPU-second | With blocking calls, one run |
|---|---|---|---|
| Memory hits | 8.12, 8.89 | 2.31, 2.43 | |
| The same with `splice` under BBR | 7.95, 7.66, 7.58 | 2.41, 2.40, 2.34 | |
| The same with TLS | 3.61, 3.94, 3.36 | 1.02, 1.13, 0.91 | |
| Cold fill (goal 1.5) | 1.56, 2.20 | 0.73, 0.85 | 1.83; 0.73 |
| Disk, sequential (goal 2.1) | 3.15, 3.70 | 1.55, 1.98 | 3.24; 1.43 |
| Disk, 64 KiB ranges | 0.88, 0.83 | 0.43, 0.40 | 1.12; 0.38 |

Both goals are still missed, and the figures are those from before. That machine had no `fio`. Under BBR on loopback the send alone takes 420 ms per GB, and the goal for a fill allows 670 for
the send, the receive, the CRC and the write. On busy cores those four took 460, 310, 100 and 370, and the scheduler 220.

Two variants were not kept. `splice` under BBR lowers the rate, so BBR still copies. The last column gave up the thread's processor before each direct read or write (`runtime.entersyscallblock`).
Like the AIO prototype it raised the rate of small ranges by a third and saved no CPU time, and it depends on the runtime's internals.

## What it costs

On a virtual machine that returns free memory to its host, the first touch of a huge page is a fault in the host, whereas small pages can come from fragments that are still backed.
One run of `unet3d` there, at a fifth of its scale, took 3.4 worker CPU-seconds against 2.1. The other figures were taken after a process had touched and freed the memory.
A machine with huge pages set to `never` gets the second row of the table.

## TLS

Hot blocks of 1 MiB, in worker ms per GB, on busy cores: AES-GCM 375, the copy that package `tls` makes 160, and the sends of single records 500. Go's AES-GCM
alone reaches 4.1 to 4.6 GB/s per core here, and OpenSSL's 11.2. With a plain send at 450, **the roofline is 0.67 of plain with Go's cipher**, and 0.83 with OpenSSL's.
This kernel has no kernel TLS.

The sends were the largest part. [An earlier attempt](read-ahead.md) batched them with another copy, and gained nothing. `TCP_CORK` batches them without one:

| GB per worker CPU-second, alternating | Before | Corked |
|---|---|---|
| Reno | 0.90, 0.93 | 1.33, 1.10 |
| BBR, which paces small writes anyway | 0.92, 0.86, 0.84 | 0.86, 0.84, 0.88 |

The rest needs a record layer and a cipher of our own, which is not worth its risk.

## Cold small files

After the arena, a cold file of 323 KB took these worker µs on busy cores. No part dominates any more.

| Part | µs | Floor |
|---|---|---|
| The Go scheduler and its monitor thread | 245 | |
| Disk: the block, its row, and the owner's record of attributes | 205 | 50 |
| Lookups, rounds, the delegation and the other requests | about 650 | |
| The GET, with its signature | 190 | 190 |
| Receiving, with the CRC and new pages | 130 | 70 |
| Sending | 115 | 115 |

Two changes followed, which were not timed by themselves. An open segment keeps its index file open (50 µs of `open` in the profile). A client that finds no copy in its zone eight times in a directory
asks for one only with every eighth read, which saves two of a cold read's four requests.
