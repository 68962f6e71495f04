# The size of a view in a large ring

## Problem

Every owner takes a revocation, a watch and a fetch for every view. [300 workers](many-machines.md#the-full-rate) had 47,500 views of at most 60 pages, which is 14 million pairs with
partitions of 140 entries. A pair costs about 190 µs without its transport, so a cold start spent about 2,700 core-seconds on them (calculated).

## Decision

A full view has half a page for each member, from 32 to 160 pages, so a partition keeps about 500 entries. Rings of up to 64 are unchanged.
The LISTs' own tokens grow with the ring from 128 to 256, and refill in the same time, so that a merged view of 225 pages is listed at once in every period.
Before, 167 of its pages arrived within 500 ms.

## Measurements

The simulator had 300 workers, and 75 callers in a closed loop for each prefix, as at full size. One run each. Its 113 views for each prefix agree with the real run's 119.

| | 60 pages | 150 pages |
|---|---|---|
| Six prefixes of 5,000 pages: views for each prefix | 113 | 60 |
| Partitions fetched | 174,915 | 81,523 |
| LISTs per page | 1.42 | 1.41 |
| First second at 95% of the rate | 8 | 9 |
| View bytes of the fullest worker, over the mean | 4.2 | 4.5 |
| One prefix of 3,000 pages of 1,000 entries, for 36 s: the time of all events | 7.6 s | 6.7 s |
| One event: p99, p99.99, longest | 73 µs, 2.7 ms, 20 ms | 106 µs, 1.0 ms, 17 ms |
| View bytes of the fullest worker, over the mean | 12 | 38 |

- **The lock is held no longer.** A poll installs about 4,096 entries at any size, and a snapshot is built outside the lock. These times are from a busy machine.
- **A ring with few prefixes starts a second later,** because a prefix may have only 1,750 pages in progress, and a larger view stays in progress for longer. At full size that limit allows
  three times the LISTs that the workers can take.
- **Small datasets spread less evenly.** The fullest worker above has about 375 pages, or 30 MB. At full size a worker has about 35 large views, which vary by 17% (calculated), and
  [a backlog moves new ones elsewhere](slow-view-servers.md). Memory per entry is unchanged. The resident memory of a real ring with such views was not measured.
- Half of the views are still under 32 pages: the probes, and the ends of the gaps between them. Merges leave 42 views of 62 after two periods.

300 pages were rejected on paper: they would save a further quarter of the views, for a variation of 24%.

`TestPartitionsKeepTheirSizeInALargeRing` and `TestMergedViewOfALargeRingIsListedInOneBurstInEachPeriod` fail without the change.
