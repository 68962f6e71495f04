# What a client adds to a takeover

A caller should resume as soon as the successor serves. The client could add its backoff of up to 4 s, the time to learn the ring, dials and handshakes.

**Method.** Twelve workers had two cores, and 300 plain clients with two callers each had two others. Each caller sent five Heads a second, which take no detour.
The figures are seconds after the fault, for the requests that took over 250 ms. The machine was busy.

| Fault | Build | Survivors adopt the ring | First caller resumes | Median | Last |
|---|---|---|---|---|---|
| One is killed | 0.2.0 | 0.17 | 0.78 | 0.79 | 0.80 |
| | With the backoff | 0.19 | 0.79 | 0.80 | 0.82 |
| Four fall silent | 0.2.0 | 1.20 | 1.80 | 1.83 | 1.95 |
| | With the backoff | 1.32 | 1.93 | 1.95 | 2.09 |

That is one run each, and "first" is the first percentile. **In one epoch the client adds 0.02 s to the median and under 0.2 s to the last.** The 0.6 s after the adoption pass at the successor.
I had expected the backoff to show. It does not, because a watch reports the ring and a new ring ends every pause.

## Several epochs

A watch ended with its ring. The client then asked a random member, which could be silent, and paused for as long as the fault had lasted. Now it watches the next ring at the member that has just given one.
That also saves a question for each epoch. Five workers fell silent 1 s apart, in three alternating pairs:

| Seconds after the last adoption | Before | After |
|---|---|---|
| p99 | 1.02, 1.21, 1.31 | 0.72, 0.64, 0.62 |
| Last caller | 1.21, 1.60, 2.48 | 0.72, 0.88, 0.69 |

The second run after the change had three epochs instead of five. `TestWatchesContinueAfterARingChange` fails without it.

## Against 0.2.0

```sh
ringcache bench faults --binary BINARY --workers 10 --worker-threads 2 --files 200000 --rate 3000 --memory-limit 512MiB --ramp 8s \
  --generator-flag=--clients=300 --generator-flag=--callers-per-connection=2 --generator-flag=--prefixes=15 --phases steady:5s,tenth:6s,rejoin:3s,zone:7s
```

| Three alternating pairs on four cores | 0.2.0 | Now |
|---|---|---|
| A tenth: worst five seconds; slowest request, ms | 101, 99, 99%; 852, 852, 786 | 100, 100, 99%; 819, 786, 852 |
| A zone | 101, 99, 100%; 885, 983, 1,180 | 100, 100, 101%; 852, 852, 885 |
| Steady: p99, ms; worker µs per operation | 1.2, 1.2, 1.7; 161, 168, 188 | 1.0, 1.3, 45; 169, 184, 380 |

No operation failed. The new build also had changes to the workers, and the machine's load varied severalfold, so the last row shows neither a gain nor its absence.
Handshakes after a takeover were not measured: a client that has reached every worker needs none.
