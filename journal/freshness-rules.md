# Freshness per prefix

One staleness bound covered every file. Keeping 2 billion files within 30 s takes 80,000 LISTs a second, and a sparse read of a pinned
file that never changes took a HEAD. The rules are S14 in `membership/doc.go`, and R19 and R21 to R23 in `coherence/doc.go`.

## The design

P2 comes from revocation, not from expiry. So a long rule keeps entries and views longer, and replicas are still renewed within the
default bound B. Rounds, watermarks and the timers of R9 to R11 are unchanged.

Every `expiresAt` keeps its meaning, the default expiry. A rule is an offset that is judged when a version is served. Code that knows nothing
of rules is therefore safe under long ones, which mattered while three other changes to the engine were in progress. Short rules are the opposite:
every place that serves needs the check, and each has a mutation.

## Where it differs from the first design

| First design | Built | Why |
|---|---|---|
| A marker counts as recent for the longest rule of its directory | Nothing | R14 no longer uses a marker's age. |
| Earlier sources end at the change's settlement, and a worker without leases closes its views | They end at its adoption | The only remaining reason is P3: a write before `policy set` must not stay hidden for 48 hours. Any request after the adoption follows such a write. |
| The owner checks when a renewal was sent | The renewal has the server's policy version, which must be the owner's | A server in the earlier epoch can answer a later request. Comparing times also fails the other way: a lower bound on a LIST's start drifts back by 1% of its age, so an owner would refuse a valid view for two days. |
| A view has the shortest lifetime of its range, and range sync cuts views at the rules | Each path has its own, and no view is cut | A section ends at a key, and no key is the last one before a prefix, so every cut view would keep a sliver of its neighbor's rule. Views that exist when a rule is set would have had to close. |
| Provisional attributes keep B | They have the rule's lifetime, and are final under an immutable rule from 2 s on | With B, every S3 read of a newly uploaded, pinned dataset took a HEAD (6 of 6 in the first end-to-end test). The end of the rule ends them like a sync. |

The last row has a price. Two direct uploads of the same bytes with the same Last-Modified and other attributes, of which the second ends over 2 s later,
leave the first attributes until a sync. It breaks the immutability promise, and no listing can reveal it.

## The cost rule

Owners count the hits of extended paths apart. The old rule then sees only listings and other paths, and needed no change. A view is audited near the
end of its staleness if it has saved its LISTs since the last audit; above an hour, one use suffices. A miss under a long rule weighs up to 16 misses in range sync,
which also multiplies the budget for probes from 2.5% to at most 40% of the misses' cost. A miss under a short rule weighs nothing.

## What failed

- **Finding a broken promise only in refreshes and flights.** The first end-to-end test overwrote a file and ran `ls`. The listing's new view corrected the file,
  and nothing was logged, because another worker had the earlier version. Each round now returns the promised versions that it replaces, once. A name with a
  conflict is skipped, since the response can then be the older one. The simulator checks that every report is true.
- **Letting misses repair a change.** After `policy rm`, or from one long rule to another, every extended source ends at once, and each file asked the store until its
  view was justified. Now the servers refresh their views in use at the adoption. In the simulator (24 workers, 100,000 files, pages of 100, 1,000 reads/s), HEADs in the next minute:

  | Change | Before | After |
  |---|---|---|
  | Immutable to 1 h | 5,378 | 0 |
  | 1 h to the default | 8,187 and 6,885 | 20 and 71 |

  A prefix that takes longer to list than a miss waits (2 s) still sends its misses to the store meanwhile. Only a change in two phases would avoid that.
- **Trusting the rules of a worker without leases.** Writes need no lease, so a paused worker that resumed overwrote an immutable file after `policy set` had returned.
  It now reads `policy.json` first, and concurrent writes share that read.
- **Seeds alone.** 2,000 seeds serve a version beyond B only 47 times, because most keys are soon synced or listed. All 31 mutations have a script.

## Measurements

Three workers and the emulator with its default latencies, on three cores that four or five such clusters shared; in the third run the end-to-end tests ran there too.
Open-loop load, and each answer's size and ETag were compared with the store's listing. None was wrong.

Shuffled stats of 200,000 files at 1,000/s, three runs (two for 1 h):

| Rule | LISTs in the first 90 s | LISTs a minute afterwards | HEADs afterwards | Median | Metadata |
|---|---|---|---|---|---|
| Default | 869, 865, 865 | 533, 547, 544 | 0 | 167, 145, 201 µs | 28.0 MB |
| 1 h | 252, 240 | 0 | 0 | 146, 203 µs | 28.1 MB |
| Immutable | 256, 248, 235 | 0 | 0 | 168, 146, 200 µs | 28.3 MB |

The least is 200 LISTs for each lifetime. The runs are shorter than a long lifetime. Calculated, 1 h costs 1/105 of the least at 30 s, and immutable 1/2,880.
The simulator measured 90 LISTs against 984 for a rule of 5 minutes. So a rule under about 45 minutes saves less than a factor of 100.

Five reads a second of 20,000 pinned files of 4 KiB, from 100 s after the pin. The table has the median and the store requests per 100 reads:

| | Default | Immutable |
|---|---|---|
| Native | 19, 0.3 and 24 ms; 72, 41 and 92 | 0.43, 0.30 and 0.39 ms; 0 |
| S3 | 17, 1.2 and 24 ms; 59, 13 and 105 | 1.2, 1.0 and 1.3 ms; 0.7, 0 and 0 |
| Native, 15 s after a worker was killed and restarted | 23, 17 and 22 ms; 94, 67 and 94 | 0.41, 0.54 and 0.58 ms; 0 |
| S3, after that | 24, 20 and 24 ms; 95, 66 and 97 | 1.3, 1.8 and 1.4 ms; 29, 41 and 35 |

In the default's second run, an earlier burst had opened views. The p99 under the immutable rule was 1 to 9 ms. **Over S3 the median is not under 1 ms here.**
The same client took 1.1 ms for repeated hits of ten files at that rate, so the time is that of an S3 hit on these cores. The one HEAD of the first run is unexplained;
that build preceded the change to attributes. After a restart, R16 costs one HEAD for each file of that worker.

`BenchmarkHitUnderRules`, in ns for one hit in a replica, on a busy machine:

| | Search for each hit | Rule kept with the replica |
|---|---|---|
| No rule | 79 to 99 | 90 to 112 |
| Default, beside 100 rules | 121 to 195 | 121 to 134 |
| Immutable, beside 100 rules | 203 to 250 | 150 to 161 |

Without rules, a hit checks one pointer. Five alternating runs gave 71 to 105 ns before the rules and 74 to 101 ns with them.

## What stands in the way

- Extensions travel by direct polls, not through the relays, so peer messages do not fall with the LISTs: 13,100 a minute against 10,800 in the simulation above.
- Views merge when they are refreshed, so under a long rule they stay as they were opened: 144 against 43 there.
- A pin lists each gap page after page, about 5,000 files a second. The parallel listing of `pin` normally leaves no gap, if the rule is set first.
- A listing of a long-lived prefix still costs its LISTs once per B.
