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
