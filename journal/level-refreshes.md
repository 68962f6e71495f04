# Refreshes at a level rate

This replaces the spread of [refresh-waves](refresh-waves.md).

## Problem

[With 300 workers](many-machines.md#the-full-rate), the first refreshes came at 170,000 LISTs a second, against a steady 82,000. The store refused 37,000, and operations failed.
The spread gave each view a random age from 9 to 25 s. That has a crest of 1.6 even in the simulator, because second refreshes begin before the first have ended. It also skipped two kinds of views,
which then repeated the load's rate a period later: those that opened before their server had 256 pages, and those whose demand was not visible at an age of 7 s, when the callers had 3 to 10% of their rate.
The run did not count either kind.

## Decision

A level rate is possible from the start. If the load takes ten seconds, and the server then lists its views oldest first at their mean rate, the last is listed just when it is due.

So a server with at least 256 pages queues its prefetched views by expiry. It starts the first as late as it can without any later one needing more than 1.02 times the mean rate. The cost rule is applied again in every pass.
If demand appears late, the views are spaced at the lowest rate that meets every due time. Each view keeps its own timer, so a refresh only becomes earlier, and the staleness bound is not involved.
The same rule levels the views that are reopened after a removal.

## Measurements

The simulator had six workers of 2,000 pages, and a load of about ten seconds. Figures are the lowest and highest 3 s, in percent of the steady rate, from one seed.

| | Spread | Level |
|---|---|---|
| The two periods after the cold start | 35, 159 | 93, 117 |
| The same after eight seconds without any request | 85, 148 | 93, 133 |
| The minute after the lost views of a zone are reopened | 77, 130 | 94, 113 |
| Four workers, from 36 s: the highest over the mean; LISTs per page in two periods | 1.31; 2.13 | 1.10; 2.11 |

`TestPeakRefreshesAreLevelAfterAColdStartAndAZoneLoss` has the first and third rows. The earlier code exceeds its limits, and that of the test for the second row.

## What failed, and limits

- **A factor of 1.1** left the last tenth of every period empty on all workers at once: 36 to 40% for three seconds.
- **Early refreshes slowed the load,** since the first views are seven seconds old before the last are listed. They now pause while 256 new pages wait: [slow-view-servers](slow-view-servers.md#lists-that-a-load-wasted).
- Due times that follow the store's queue were rejected on paper. One queue of three seconds would start two fifths of the views at once.
- No view is refreshed under an age of 7 s. So after a load of three seconds, the first period had 130% of the rate (with the factor of 1.1).
- Servers with under 256 pages are not leveled, and nothing levels one server against another. 300 workers with three prefixes of 5,000 pages still listed 1,200 pages a second in each at 29 s, six times the mean.
