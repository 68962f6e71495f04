# A second look at the freshness rules

## Checking each path against its rule

The history checker and the audit each got their own record of the rules. A request has the loosest rule that can have been in force during it. A long rule
counts only for a lookup of an existing file that is no marker, and only for a write under that rule. Both also check that no write through the cache
replaces an immutable file, and that none is refused without such a rule.

Three false alarms in the seeds showed what the first version lacked. The simulator's worker without leases did not read the policy object, as the real one does.
Seeds with a clock step gave the checker no markers, so it took them for immutable. And a restored ring document can bring back its rules.

## Found and fixed

| Finding | Cause | Fix |
|---|---|---|
| `command > new` on a mount stored an empty immutable file and lost the output. An overwrite failed only at `close`. | The shell closes a duplicate first, and ignores the result of every close. | The mount asks whether a path is immutable, delays its only upload, and refuses the open or the write. |
| A rename of an immutable file left a copy, which inside the prefix could not be deleted. | The refusal came after the copy. | A move checks its sources first. |
| Attributes went back (P2) after a broken promise with an equal fingerprint. | Attributes that only the promise made final skipped the record of overlapping responses. | They have that record too. |
| A retried PUT, copy or completion got 403 although it had been stored. | The first attempt's file refused the second. | A write of what the path has succeeds. With tags, or ETags that are no MD5, it cannot be recognized. |
| Workers that a restore had revived could settle an epoch while another ring held its leases. | A late put gave them the epoch, and S13 withheld only their lease. They served nothing. | They settle nothing before their proof. The script fails without an outage lease too. |

The mount's check costs one round trip for each open for writing, also without rules.

## Tried without a finding

- `verify --change-rules` through S3, the native client and a mount (108,000 requests), and under a kill, a pause, a partition and a deleted ring document.
- The audit with `-rules -all-interfaces -partitions`: the scenario `general` (589,000 observations, 396 broken promises reported), and `takeover` (2 million).
- `verify` under `--staleness 0` with three zones, and under an immutable rule, while workers were killed and paused.
- `--staleness 0` on a mount, past the point at which the kernel caches directories. An object that hides a directory which the mount has cached was not tried.
- A pin of 2 million immutable files on three workers of 96 MiB stopped at 525,000 files and 549 LISTs, and stayed there.
- A damaged `policy.json` fails `policy` and `pin` with its cause, while the rules stay in force. After its deletion, the next change restores them from the ring.
- `trash restore` creates a deleted immutable file, and `--replace` gets 403 without a new copy.
- A `policy set` that was abandoned beside a paused worker never undid a later one, in six attempts. Nothing but that worker's request timeout excludes it.

The second `takeover` run had no wrong answer in 1.6 million observations, but **failed its check of availability** with 228 requests, and was not repeated.
The ring fell apart for 45 s, starting with a second cluster's closed-loop load on the same three cores, and a minute before the scheduled fault. Heartbeats pass the
audit's own proxies, so starvation is the likely cause. The first run, alone on those cores, had no failure but the refusals below.

## Verdicts on the changed tests

| Change | Verdict |
|---|---|
| The history checker had a 48 h bound in seeds with rules. | Weaker, and now replaced by each path's rule. |
| The oracle checks P3 by each key's rule in those seeds. | Confirmed: a long rule counts only for a stat of an existing key, and other seeds are unchanged. |

`TestRulesChangeUnderFaults` failed in its first run, because the harness expected an exact count of clients, without the one that changes rules. The audit's first
`takeover` run counted refusals of immutable files as unavailability. Both checks were corrected, and are stricter than an exemption.
`hideEpochs` now keeps documents hidden for longer in half of its uses, because only 3 of 2,000 seeds skipped an epoch. Now 24 do.

## The peak load with nine tenths of its files immutable

`bench peak` and `bench peak-immutable`, with `--files 600000 --prefixes 20 --rate 3000 --write-rate 10 --clients 200 --ramp 90s --duration 120s`. Each had three workers,
and both ran side by side on three cores of a busy machine, three times. No answer was wrong.

| | Default | Nine tenths immutable |
|---|---|---|
| LISTs in 120 s | 3,179, 3,207, 3,183 | 449, 426, 423 |
| Store requests per 1,000 operations | 15.1, 15.2, 15.3 | 7.6, 7.5, 7.5 |
| The same without first reads and writes (first run) | 9.9 | 2.4 |
| Dollars per billion operations | 56.9, 57.5, 56.7 | 19.3, 18.9, 18.8 |
| Worker CPU time per operation | 109, 100, 106 µs | 110, 104, 109 µs |
| Resident memory per worker, mean | 131, 145, 134 MB | 173, 166, 174 MB |

CPU time does not fall, because 26 LISTs a second were a small part of it at this size. Resident memory is a quarter higher, and the cause was not found:
in one sample the collector's heap goal was lower (82 to 102 MB against 93 to 111), with four times the views.
