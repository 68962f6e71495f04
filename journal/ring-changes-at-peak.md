# Ring changes at the peak load

On 100 and 300 machines, `bench peak` stayed far below its rate for 30 to over 100 s after a tenth or a zone was killed. No machines were
left to repeat that, so everything here is from one machine and the simulator. **The effect on 300 machines is unmeasured.**

## Method

Workers share ten cores, each with `GOMAXPROCS=3` and `--disk-limit 0`, in three zones. The emulator and the generator share four others.
Other jobs ran on the rest of the machine. The load keeps the target's proportions of files, rate and callers:

```sh
ringcache bench peak --files $FILES --prefixes $((FILES / 5000000)) --rate $RATE --write-rate $((RATE / 2000)) \
    --clients $((RATE / 80)) --callers-per-connection 32 --ramp 45s --duration 130s --result-file r.json.gz
ringcache bench merge r.json.gz --timeline
```

| Workers | Files | Rate | What limits a recovery |
|---|---|---|---|
| 6 | 40 million | 24,000 | The event loop. Each worker has the target's size and rate. |
| 30 | 50 million | 30,000 | The ten cores, of which the steady load takes 45 to 80% |
| 90 | 36 million | 21,600 | The same, at 70 to 90% |

The runs of 6 workers and of a tenth alone were shorter. Faults are SIGKILL. A rolling restart drains five workers 3 s apart. The slow worker is stopped for 80 ms of every 100, for 15 s.

## Causes

1. **Misses drove the recovery.** Only a miss extended a replica. Stalled callers sent few, so 12 s after a zone was killed the ring had
   34 of its 50 million entries, against 33 at first.
2. **Stalled callers let the views expire.** In the simulator, 100 s at 32% of the load left 0.76 HEADs per request when the callers
   resumed. That state sustains itself, which fits the runs that never recovered.
3. **A view without a replica was reopened page after page.** Its split keys came from the new holder's replica, and a table that is only
   listed has none. 37 pages took over 4 s. Meanwhile each listing in it took its own LIST, a batch delay and a recall from every
   member. That is the likely source of the 9% in `waitForRecalls`. The first guess in [whole-target.md](whole-target.md) was right after all.
4. **Shares arrived at a pace that fell with the ring's size.** By calculation, 300 workers allowed 873 entries per holder and poll,
   every 2 s: 51 s for a joiner's 6.7 million.
5. **Each join hashed every key of every view,** at least three quarters of it inside fetch events: 18 to 20% of a worker's CPU time in a rolling restart
   and a rejoin. `moveOwnerIndexes` lost the race against the fetches.
6. **A miss waited for any poll of its view,** for up to a second.

## Attempts

Each row is one run on 30 workers unless stated, with all the earlier rows included. Figures are the slowest request in seconds.

| Change | Tenth | Zone | Its rejoin | Rolling restart |
|---|---|---|---|---|
| None | 2.4 | 7.9 | 3.1 | 2.0 |
| Eight polls for shares in progress, from 3% missing; background priority; vectorized search of the owner index | **5.5** | 7.9 | 3.3 | **3.1** |
| Hashes kept in the view; four polls, paused by the missing part, from 5%; listings wait for reopening | 2.5 | 5.2 | 1.2 | 1.1 |
| Reopening in parallel; polls from 15% missing (three runs) | 2.1 to 3.8 | 6.8 to 7.3 | 1.2 to 1.4 | 1.1 to 1.3 |
| No initial burst of six reopenings per worker | 1.5 | 7.3 (p99) | | |

- **Eager extension made small changes worse.** It does the same work as the misses would, sooner, and without spare cores that takes the
  clients' time. On 90 workers a tenth still had a p99 of 4.2 s against 1.7 s, with polls from 5%. So polls extend only after large removals.
  That run's zone had 8.9 s against 5.8 s, and was not repeated.
- **Keeping the previous owner index** avoided hashing for extensions, but not for joins. The hashes replace it, for 8 bytes per listed file.
- **Waiting for the reopening first made listings slower** (a mean of 110 ms against 21 ms in the simulator), which is how cause 3 was found.
  Sharers that forward listings now keep a view's split keys.
- **Crediting views with their reopening cost after a ring change** did not keep them at 20 workers: the credit follows the ring's size. After a
  removal, shared views now count at the scarce price. That costs up to two minutes of refreshes for views whose demand has really ended.
- A round no longer recalls from every member once a later view's first round has covered its names. Its separate gain was not measured.

## Results

Old is 56acefe and new is 39a3cbb, built before a rebase. They ran alternately, three times each. The last four rows lack the last
attempt above. Each cell has the slowest request in seconds, then the seconds with a p99 over 100 ms. No answer was wrong. The only errors were
writes in progress at a killed worker.

| Workers | Fault | Old | New |
|---|---|---|---|
| 6 | Zone | 2.8, 3.2, 3.0; 10, 10, 10 | 1.8, 2.4, 2.0; 6, 8, 8 |
| 6 | Its rejoin | 0.39, 0.56, 0.62; 2, 4, 4 | 0.20, 0.25, 0.29; 2, 2, 2 |
| 30 | Tenth | 2.0, 1.9, 2.2; 5, 5, 5 | 1.2, 1.1, 1.2; 2, 2, 2 |
| 30 | Zone | 6.3, 8.1, 5.8; 12, 12, 10 | **6.8, 7.3, 7.3; 10, 12, 12** |
| 30 | Its rejoin | 2.6, 2.6, 1.6; 4, 4, 4 | 1.2, 1.2, 1.4; 2, 2, 4 |
| 30 | Rolling restart | 1.8, 2.4, 1.0; 14, 14, 10 | 1.3, 1.1, 1.1; 2, 6, 8 |
| 30 | Slow worker | 0.9, 1.7, 0.8; 0, 2, 0 | 0.5, 0.1, 0.7; 0, 0, 0 |

The slow worker's interval includes the end of the rolling restart, and nothing was changed for it. The cold start is unchanged, at 10 to 15 s.

The default mix (`ringcache bench --duration 60s`) took 4.49, 4.58 and 4.51 store requests per 1,000 before, and 4.56, 4.59 and 4.57 after.
Its p99 was 0.63, 0.62 and 0.61 ms before, and 0.65, 0.59 and 0.59 ms after.

The simulator has unlimited CPU time. These are from one seed of `go test ./test/simulation -run TestPeak -v`, per request:

| Case | Old | New |
|---|---|---|
| Fetch messages, 8 s after a zone crashed without any request | 0.45 | 0.00 |
| HEADs after 100 s at 32% of the load | 0.76 | 0.00 |
| Recall messages in the 5 s after a table's holder crashed, 30 workers | 1.40 | 0.00 |
| The same with `-peak-workers 99 -peak-pages 60` | 2.26 | 0.01 |

## What remains

- **A zone without spare cores is no better.** The rate is 7 to 25% for 4 to 6 s, with all ten cores busy. A third of the entries are listed,
  removed and installed again. Letting a reopened view adopt the equal replicas of the old one would save the last two, and was not built.
- `waitForReaders` spins for a quarter of the event loop's time during a recovery. It protects the latency of hits, and was left alone.
- A worker that is slow, but not slow enough to leave, still delays every new view and absorbs callers.
- Each removal still takes a report from every member to every other, and each new view a revocation at every sharer.
  `waitForRecalls` is still a linear scan, and late replies still cause retransmissions within their budget.
