# The fault timeline as a benchmark

The cost of ring changes was measured by a Python script outside the project, which decoded the generator's histograms itself. `ringcache bench faults` has its
phases, load and figures. With `--workers 72`, its defaults are the reference run: 96,000 operations/s on 100 million files.

| Choice | Why, and what was rejected |
|---|---|
| The generator is a child process, `bench peak` or `bench mix` of the binary under test | A generator in this process has this build's client, which another release refuses. The client's routing is also part of what is measured |
| The emulator is always this build's | Both releases then meet the same store |
| The figures are computed from the result file's series, by `meter.SummarizePhases` | `bench merge --phases` gives the same table for a run on many machines, where something else kills the workers |
| CPU time comes from `/proc` ten times a second | A scrape costs the workers CPU time, and a stopped worker answers none |
| Seconds are taken from each report, not from the merged timeline | There, a second in which nothing finished looks like the gap between the ramp and the measurement. The first must count as 0%, and the second not at all |
| A worker that exits by itself ends the run | It would be a fault that the table does not name |

It differs from the script in two figures. The script subtracted errors from a count that already excluded them, so its shares were too low in a second with errors.
The table also has store requests per 1,000 operations, for the cost of a new owner over S3.

The scenario `worker-death` is removed. It killed or paused one process by its ID, which the phases `crash` and `pause` do on a cluster of their own, and ran a shell
command for other faults, which `bench merge --phases` covers. Its share of refetched bytes has no successor but the store requests of `--scenario mix`.

## The reference run at 72 workers

An idle 32-core machine ran each build three times, alternately: 72 workers on 22 cores, 100 million files and 96,000 operations/s. No answer was wrong and no read failed.
The phases were shorter than the default: `--ramp 22s --phases steady:6s,tenth:7s,rejoin:6s,zone:16s,rejoin:8s,rolling:10s,slow:10s`. So `rolling` restarted two workers, and `slow` lasted 5 s.
**e32fee3 carried a backlog from each fault into the next,** which inflates its slowest requests after the tenth, and its shares over 100%. The processors waited 56 s for their host in its first run, and 1 to 11 s in the others.

Each cell has the three runs' worst five seconds in percent of the rate; seconds under 95%; slowest request in seconds.

| | e32fee3 | 192bde07 | Goal |
|---|---|---|---|
| Cold start | 4, 4, 4; 18, 17, 17; 16.3, 15.2, 15.7 | 4, 4, 4; 12, 11, 11; 11.0, 10.5, 10.5 | 8 s under 95%: missed |
| A tenth killed | 54, 54, 45; 7, 6, 7; 3.7, 3.7, 4.1 | 101, 100, 101; 1, 1, 1; 2.0, 1.4, 2.6 | 95%: met. 1.5 s: one run |
| Its rejoin | 91, 129, 113; 4, 2, 2; 5.5, 4.5, 5.5 | 98, 96, 98; 1, 1, 1; 0.36, 0.59, 0.41 | |
| A zone killed | 34, 36, 34; 13, 12, 10; 12.1, 7.3, 8.4 | 45, 63, 61; 5, 5, 4; 5.0, 4.7, 4.5 | 4 s under 95%: one run. 3 s: missed |
| Its rejoin | 30, 38, 39; 7, 5, 5; 14.7, 8.9, 10.5 | 87, 102, 100; 3, 2, 2; 2.2, 1.4, 1.6 | 95%: two runs. 0.5 s: missed |
| Rolling restart | 180, 128, 153; 0, 0, 0; 14.7, 8.4, 8.9 (all backlog) | 100, 100, 100; 0, 0, 0; 0.69, 0.75, 0.75 | 99%: met. 0.5 s: missed |
| One worker stopped 96% of the time | 45, 72, 89; 5, 4, 3; 9.4, 4.5, 3.7 | 100, 100, 100; 0, 0, 0; 4.5, 0.82, 0.22 | 95%: met. 0.5 s: one run |
| µs per operation, 22 to 28 s after the start | 163, 158, 162 | 197, 188, 166 | 55: missed |
| µs per operation in `slow` | 183, 192, 198 | 109, 105, 99 | |
| Failed writes, at a killed worker | 1, 1, 0 | 0, 0, 0 | |

**These runs have no steady state.** The phase `steady` has the cold start's last requests, and probably the new build's paced installation. Its p99 was 8 to 11 s in both builds.
The new build's p99 was 28, 18 and 18 ms in `slow`. The cause of the 4.5 s there is unknown.

### Beside the previous commit, with `--ramp 22s --phases steady:6s,zone:10s`

The processors waited 35 and 21 s in the first pair, and 1 to 11 s in the others. No operation failed and no answer was wrong.

| | 3cd9345 | 192bde07 |
|---|---|---|
| Cold start | 10, 9, 11; 17, 17, 16; 13.6, 13.6, 12.6 | 4, 4, 4; 14, 14, 12; 11.5, 11.0, 11.0 |
| Seconds before the first with 95% | 17, 17, 16 | 12, 12, 12 |
| Served in the first 11 s, in seconds of the offered load | 1.5, 1.5, 1.6 | 1.0, 1.1, 1.2 |
| Served in the first 16 s | 3.2, 3.0, 4.0 | 6.1, 6.4, 7.1 |
| Mean share of the rate in 22 s; store requests per 1,000 | 51, 50, 63; 239, 246, 203 | 54, 57, 63; 193, 186, 170 |
| The next 6 s: µs per operation; store requests per 1,000 | 147, 156, 139; 52, 53, 55 | 206, 191, 176; 82, 70, 62 |
| A zone killed | 36, 44, 54; 6, 7, 4; 5.2, 3.7, 4.7 | 87, 83, 96; 2, 2, 2; 2.4, 2.5, 2.4 |

**The cold start's lower worst five seconds are a gain overall.** It gives up under half a second of load in its first 11 s, has made that up by the 13th, and reaches the full rate 4 to 5 s earlier.
The cost is the time after it: operations take 22 to 40% more CPU time, and a backlog drains at about 110% of the rate instead of up to 180%. This compares whole commits, not the waiting misses alone.

A zone's loss meets both goals here, and not in the first table, where it comes 6 s after a tenth has rejoined and 13 s later in the run. The cause was not examined.

### Immutable prefixes

192bde07 ran on the same machine, with three clusters of three workers for each column, all at once. `peak` had four cores a cluster, with its emulator and generator, 4.2 million files
in ten prefixes, 4,000 operations/s, a ramp of 40 s and 55 s of measurement. The sparse reads were 100 of 5,000 pinned files of 4 KiB, five a second at one worker's S3 endpoint, from 95 s after the pin.
Those six clusters shared eight cores. Each body was compared with the store's. No answer was wrong.

| | Default | Immutable (nine tenths in `peak-immutable`) |
|---|---|---|
| LISTs | 10,218, 10,279, 10,300 | 1,074, 1,093, 1,118 |
| Store requests per 1,000; dollars per billion | 47.4, 47.7, 47.8; 234, 235, 236 | 5.7, 5.8, 5.9; 26.1, 26.4, 27.0 |
| µs per operation; p99 in ms | 82, 79, 85; 0.96, 0.93, 0.93 | 71, 72, 67; 0.54, 0.54, 0.52 |
| Resident MiB of a worker at the end | 362 to 412 | 344 to 392 |
| Sparse read over S3: median; 90th percentile, in ms | 0.59, 0.65, 20.7; 19, 20, 32 | 0.54, 0.60, 0.60; 0.78, 0.78, 0.86 |
| Its store requests per 100 reads | 21, 21, 81 | 0, 0, 0 |
