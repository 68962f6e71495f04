# A fill with small files takes twice the CPU time

**Found by** [the figures of 0.2.0](../final-figures.md): cold files of 100 KB on the mount were slower than in 0.1.0.

**How it showed.** 64 `cat` processes read 10,000 such files through one worker. It took 12.9 CPU-seconds in both runs, against 7.2 and 7.3 for 0.1.0. Over half was in the copy into the memory tier.

**A wrong guess:** that the hypervisor had to back the [huge pages](../huge-page-arena.md). Touching the memory first changed nothing. `perf` showed `do_wp_page` and TLB flushes instead.

**Cause.** Ten such records leave a hole of 88 KB at the end of their segment, and discarding it splits the huge page. Linux 6.18 then maps the parts with only zeros to the shared zero page.
Those are the next segment, so each of its pages was zeroed, freed, and faulted in again with a flush on every core.

| Option | Verdict |
|---|---|
| Keep the hole's pages | On paper: up to a quarter of the tier |
| Give the hole to the next extent | On paper: the shortened extent could not be a spare for another segment |
| **Write one byte to each unallocated page of that huge page, before the split** | Chosen |

Those pages were already counted against the limit. Alternating runs on four cores of a busy machine:

| | 0.1.0 | Before | After |
|---|---|---|---|
| Files per second | 1,445, 799, 1,489 | 1,206, 1,109, 1,223 | 1,609, 1,132, 1,600 |
| Worker CPU-seconds | 7.3, 9.8, 7.8 | 15.1, 16.0, 14.6 | 8.0, 10.1, 7.1 |

**Files of 2.8 MB** leave no such hole, and were not profiled. Cold `cosmoflow` on the mount stalled 2.5, 3.4 and 3.7 s, against 6.6, 3.0 and 4.1 for 0.1.0, on a contended host. That decides nothing.

**Test.** `TestExtentAfterAHoleKeepsItsPages` counts the faults: 256 without the fix.
