# Eviction policy and the layout of the tiers

## Problem

Training reads a dataset in a new random order each epoch. If it is twice the cache, the best hit rate is 50%, reached
by keeping a fixed half. A policy that admits every miss evicts blocks just before their turn. But a cache is normally
full of yesterday's data, so a policy that never admits makes each new job miss for several epochs. Skewed queries and
one-off scans share the same tiers.

## Options

Hit rates from traces replayed on the production tier without its bytes (`policy_test.go`), as 4 KiB / 1 MiB blocks, at
256 MiB / 4 GiB of capacity. "Changed" is the second pass over a new dataset of 0.8 capacities, in a cache full of an
old one that was read four times. Zipf has exponent 1.01 over ten capacities, measured after 20 and after 124
capacities of accesses. Exact LRU without overhead gets 0.783 / 0.733 on it.

| Policy | Epoch, 2x | Epoch, 4x | Changed | Zipf, early | Zipf, late | Zipf after a scan |
|---|---|---|---|---|---|---|
| Admit all, sampled LRU | 0.145 / 0.148 | 0.03 / 0.03 | 0.98 / 0.98 | 0.778 / 0.734 | 0.780 / 0.726 | 0.47 / 0.36 |
| The same, a quarter protected (SLRU) | 0.145 / 0.149 | 0.03 / 0.03 | 0.67 / 0.76 | 0.782 / 0.739 | 0.783 / 0.732 | 0.73 / 0.65 |
| Admit on the second access since the victim's last (as LIRS does) | 0.298 / 0.181 | 0.06 / 0.04 | 0.86 / 0.92 | 0.776 / 0.728 | 0.784 / 0.753 | 0.72 / 0.64 |
| **Admit on the third** | **0.457 / 0.465** | 0.23 / 0.23 | 0.85 / 0.85 | 0.765 / 0.715 | 0.777 / 0.761 | 0.72 / 0.63 |
| The third, half protected | 0.457 / 0.465 | 0.23 / 0.23 | 0.55 / 0.54 | 0.780 / 0.734 | 0.797 / 0.761 | 0.78 / 0.72 |
| The third, and blocks without hits count as half a capacity older | 0.457 / 0.466 | 0.22 / 0.23 | 0.40 / 0.36 | 0.773 / 0.721 | 0.785 / 0.764 | 0.72 / 0.63 |
| The third, or the second if the gap is under a quarter of the victim's idle time | 0.457 / 0.466 | 0.23 / 0.23 | 0.85 / 0.85 | 0.765 / 0.715 | 0.778 / 0.761 | 0.72 / 0.64 |

Every row admits a block with no history at once. That is free in the first epoch, when any subset is as good as
another, and it is what lets a new job in. The alternatives were a few lines each in `judgeLocked` and
`sampleVictimLocked`, and were not kept.

Why the third access: two reads of a victim span at most two epochs, in which any other block is read at most twice.
TinyLFU was not built. By the same argument its candidate, just read, has one more access than a victim whose turn has
not come, so it would replace exactly the blocks that are about to hit.

On real processes (`ringcache bench epoch --files 2048 --clients 32`, one worker, `--disk-limit 1GiB --memory-limit
512MiB`) the three epochs hit 46.3%, 46.6% and 46.4%. The rest to 50% is the window for rejected blocks (1/16 of the
tier for large blocks, 1/128 otherwise) and, for small ones, headers and the index.

**Wrong guess.** I expected the rule to beat LRU on Zipf from the start, and wrote the test that way. It is 1.8 points
worse until most blocks have a history, because a first access is admitted and a second is not. Every variant that
closed the gap lost more on a changed dataset, which is the main job, so the gap stays and the test states it.

## Layout

Both tiers are the same code: append-only segments, a sharded map without pointers, eviction of a whole segment after
copying out at most half. Size classes were rejected on paper, since a class cannot give memory back while one slot of a
slab is in use. A `[]byte` for each block was rejected for the collector's cost at millions of pointers.

- Each key holds one version, so the cache can say which version it has, and an expired entry costs a 304.
- The first disk segments were 1/512 of the limit, with a segment of its own for any record over a quarter of one, as in
  memory. Under 2 GiB that meant two new files for each block: 11% of a worker's CPU on a cold read. Now it is 1/128.
- A random sample can consist only of pinned segments. The first version then gave up, and a lowered memory limit did
  not hold. A test caught it once the sampler was seeded.
- Fuzzing of the segment files found nothing in 34,000 executions. Each opens a cache, so it is slow.
