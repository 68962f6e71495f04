# What the data-safety fixes cost

At `a34e1b1`, the default mix takes 2% more store requests natively than at `e32fee3`, and its other figures are within the noise. Cached stats over S3 take about 8% more CPU time.
An overwrite or a delete takes one or two more round trips to the store. One regression had no need, and is fixed.

## Method

Two series, each on a fresh virtual machine with 32 AMD EPYC vCPUs (Linux 6.18, BBR). The commits alternated three times, each with its own generator and emulator,
on `ringcache up` with its defaults. Independent clusters ran at once under `taskset`. The seeds were new: 4101 to 4103, then 4201 to 4203. A cell lists the runs in order.
No run of ringcache had an error, a wrong answer, an unsent operation or a ring change.

A report leaves out the trash's requests, so I sampled `trash_requests` of the emulator twice a second. **It was 0 in every `bench` measurement.** The mix overwrites only its own
checkpoints through the cache, and `write-latency` only procedural files, of which none was copied. So no scenario shows the price of a copy, and I timed single requests with curl.

## First series: `9dee1e5`

The vCPUs waited 130, 80 and 87 s for the host in the runs of `e32fee3`, and 41, 62 and 12 s in the others. That favors `9dee1e5`, so its native gain is probably noise.

| `ringcache bench` | Commit | Store requests per 1,000 | p99, ms | Operations per worker CPU-second |
|---|---|---|---|---|
| Mix, native, 6 cores | `e32fee3` | 5.28, 5.47, 5.37 | 1.42, 1.50, 1.46 | 10244, 9897, 9811 |
| | `9dee1e5` | 5.49, 5.91, 5.52 | 1.19, 1.17, 0.94 | 9927, 10664, 10898 |
| Mix, S3 | `e32fee3` | 6.58, 6.73, 6.69 | 2.03, 2.27, 2.17 | 3548, 3582, 3667 |
| | `9dee1e5` | 6.78, 6.87, 6.74 | 2.06, 1.70, 1.45 | **3204, 3282, 3387** |
| `stat --duration 30s`, native, 8 cores | `e32fee3` | | 2.61, 2.32, 2.35 | 64812, 65795, 68470 |
| | `9dee1e5` | | 1.92, 1.90, 1.65 | 71100, 71428, 75944 |
| The same, S3 | `e32fee3` | | 4.45, 5.31, 4.70 | 18675, 17187, 18291 |
| | `9dee1e5` | | 5.54, 6.08, 5.38 | **14632, 13523, 15168** |

`write-latency`, on four cores, mixes PUTs and DELETEs. These are the write-throughs' p50 in ms; the direct writes had 22 to 26.

| Paths | Native, `e32fee3` | `9dee1e5` | S3, `e32fee3` | `9dee1e5` | Store requests per 1,000, native |
|---|---|---|---|---|---|
| New | 27.9, 26.0, 25.6 | 25.5, 25.3, 23.9 | 28.8, 26.6, 26.1 | 25.7, 25.3, 24.3 | 1,006 on both |
| Cached | 26.5, 24.7, 25.0 | 28.2, 28.7, 27.5 | 34.6, 30.8, 31.4 | 29.7, 30.6, 29.3 | 839, then 896 |
| Uncached | 46.1, 45.8, 47.1 | 46.1, 46.8, 45.8 | 46.1, 46.6, 47.1 | 46.6, 47.6, 46.1 | 1,262, then 1,260 |
| Consecutive | 25.0, 25.3, 24.6 | 29.2, 29.3, 28.3 | 25.6, 25.6, 25.0 | 29.3, 29.8, 28.7 | 1,015, then 1,178 |

## The regression

Stats over S3 lost a fifth. I expected the new checks of headers, or the binding of callers to connections; neither stood out in a profile. `readguard.sendReads` did: 9.7% of a worker's
time, against 2.1%. The guard batches the reads that it reports to a successor in a map keyed by `*native.Remote`. Since calls are charged to an access key, `GetSuccessor` returned a new
pointer each time, so every read was a batch of one, with a goroutine and a call. The reads of one flush also lost their order.

Keying the map by value was no option, since a `Remote` holds atomics. `GetSuccessor` now returns the worker's one pointer, and the guard charges the two calls that a request waits for.
`TestSuccessorIsOnePointerForEveryCaller` fails without that. One run each, on three cores of a busy machine: 23,690 stats per CPU-second at `e32fee3`, 16,093 before the fix, and 22,316 with it.

## Second series: `a34e1b1`, with that fix

The vCPUs waited 12, 8 and 68 s in the runs of `e32fee3`, and 3, 44 and 33 s in the others. `compare` ran on 12 other cores, always at `a34e1b1`: natively and with nginx beside `e32fee3`,
and over S3, with Varnish and with the store beside `a34e1b1`. So the two sides had different neighbors.

| `ringcache bench` | Commit | Store requests per 1,000 | p99, ms | Operations per worker CPU-second |
|---|---|---|---|---|
| Mix, native, 5 cores | `e32fee3` | 5.72, 5.31, 5.58 | 1.29, 0.91, 2.10 | 10286, 10701, 10102 |
| | `a34e1b1` | 5.87, 5.39, 5.70 | 1.35, 2.16, 1.50 | 11145, 9785, 10120 |
| Mix, S3 | `e32fee3` | 7.04, 6.59, 7.16 | 1.81, 1.51, 1.90 | 3717, 3733, 3523 |
| | `a34e1b1` | 7.23, 6.53, 6.95 | 1.79, 2.86, 1.98 | 3750, 3447, 3579 |
| `stat --duration 30s`, native, 8 cores | `e32fee3` | | 1.75, 1.87, 2.19 | 71819, 67904, 63009 |
| | `a34e1b1` | | 1.70, 1.74, 1.99 | 71661, 70314, 68599 |
| The same, S3 | `e32fee3` | | 4.48, 4.09, 4.54 | 18209, 19505, 18433 |
| | `a34e1b1` | | 4.32, 5.02, 4.80 | 17967, **16283**, 17045 |
| `read-large --protocol both --duration 10s` | `e32fee3` | | | 148, 154, 134 |
| | `a34e1b1` | | | 152, 131, 138 |

The native mix took more store requests in all six pairs, by 2 to 8%. The steady part is 50 to 140 more HEADs in 95 s, which fits the HEAD before a write. I did not profile what remains of the loss in S3 stats.

### Single requests over S3

One curl process sent 200 requests in turn, a closed loop, and the script checked the statuses and the bodies. These are p50 in ms. The first series was within 5 ms of them.

| Request | `e32fee3` | `a34e1b1` |
|---|---|---|
| GET, PUT and DELETE at the store | 22 to 24 | 21 to 23 |
| Cached GET | 0.4, 0.4, 0.4 | 0.4, 0.4, 0.4 |
| Strict GET | | 21.8, 22.1, 23.0 |
| PUT of a new key | 24.9, 24.8, 25.8 | 23.5, 25.0, 24.4 |
| Overwrite of a cached direct write | 24.8, 23.8, 25.5 | **71.5, 71.5, 73.2** |
| Overwrite of an unread write-through | 25.0, 24.5, 25.8 | **47.0, 46.1, 47.6** |
| DELETE of a write-through | 24.5, 24.4, 25.3 | **46.6, 48.4, 46.9** |
| DELETE of a direct write, after a read | 46.3, 46.5, 47.7 | **94.1, 94.5, 97.0** |

Each run made exactly 400 copies, one for each direct write that it destroyed. An unread write-through takes a HEAD because the worker knows only its ETag, which a direct write can have restored.
The last row takes four round trips. I infer that the guard and the writer each send a HEAD; sharing one would save a quarter, and I did not try it.

### Against the peers

| Server | Operations/s | Per CPU-second | Store requests per 1,000 | p99, ms | Errors |
|---|---|---|---|---|---|
| Native | 226096, 242796, 206078 | 60129, 63191, 57279 | 0.16, 0.13, 0.16 | 15.2, 13.5, 16.4 | 0 |
| S3 | 85829, 74098, 78280 | 22530, 19705, 20758 | 0.43, 0.50, 0.50 | 21.9, 24.8, 23.4 | 0 |
| nginx | 4404, 4398, 4395 | 3738, 3794, 3583 | 1844, 1845, 1842 | 24.5, 22.4, 23.2 | 423, 470, 453 |
| Varnish | 4388, 4397, 4401 | 1671, 1516, 1538 | 1812, 1828, 1827 | 116.7, 85.5, 62.5 | 437, 473, 460 |
| Store | 4400, 4396, 4405 | 4999, 4850, 5089 | 2140, 2136, 2143 | 54.8, 66.1, 60.2 | 335, 306, 330 |

ringcache's rates are 19% and 15% below [those of `c3c2282`](performance-e32fee3.md). Those came from another machine with fewer busy cores, and `compare` was not run at `e32fee3`, so the difference does not measure the code.
