# Workers that start at once

## The problem

In a run at full size ([where-the-time-goes](where-the-time-goes.md)), 300 workers of e32fee3 started within a few seconds. After five minutes, two had
passed their start-up probe. The others logged `SlowDown` every 20 to 30 s. An upgrade restarts every worker, so each large ring would have met this.
Runs of 27 and 72 workers start normally, and the earlier run of 300 preceded most of the probe's checks.

A probe has 104 requests in 12 concurrent checks, all under the control prefix, which allows 3,500 requests/s. So 300 probes need 9 s.
But one throttled mutation restarted its check, after at most 1 s, and one check that failed 8 times restarted the probe. A check of 16 requests
rarely passes when two thirds are refused, and the restarts kept the refusals at that level.

A throttled check of trailing checksums was also taken for a store without them, after which that worker spooled every upload.

## Options

`TestSimultaneousProbesPassAThrottlingStore` runs the probes in one process. These are single runs, on a store that allows 350 requests/s.
Each cell has the failed probes, the time and the requests.

| Option | 10 probes | 30 | 60 | 300, at 3,500 requests/s |
|---|---|---|---|---|
| The limit: 104 requests each, less the first second's burst | 2.0 s | 7.9 s | 16.8 s | 7.9 s |
| Before | 0; 3.4 s; 2,503 | 30; 19 s; 24,344 | | 246; 20 s; 176,976 |
| A random delay of 4 to 32 s before a throttled check restarts | 0; 8.1 s; 1,621 | 0; 19 and 22 s; 6,200 | 40; 50 s; 19,527 | |
| **Repeat the throttled request, and keep the check's progress** | 0; 2.3 s; 1,709 | 0; 8.5 to 8.9 s; 9,000 | 0; 19 s; 30,388 | 0; 8.8 s; 48,793 |

The first guess was that the delays were too short. Longer ones only move the collapse, and they ran into the timeouts of the trailer check and the cleanup.
The cause is the lost work. A 503 `SlowDown` proves that the store has not applied the request, so it can be sent again, and then every accepted request is progress.

With the cleanup's fixed timeout of 5 s, up to 11 probe objects remained, probably because their deletes waited in the worker's scheduler. That timeout now starts
only when the probe is canceled, and none remained.

Not built: one probe per ring, with its result in the ring document. It would save the 9 s, but the probe also checks each worker's own credentials and its path to the store.
While many workers probe, running members' polls of the ring document share the throttled prefix. That is unchanged, and was not measured.

## On 100 machines

With the fix, all 300 workers served after 15.5 s. But 27 took the busy store for one that blocks reads during a PUT, because one HEAD was over a second late.
Such a worker spools every PUT. The check now needs three PUTs in a row that show it, which costs a store with that lock about 2 s more at each start. That was not run on many machines.

A [later check](bugs/check-of-python-and-request-meaning.md) changed how long a throttled request is repeated.
