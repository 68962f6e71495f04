# Quotas, reserves and the pin grant

Two epochs of one key evicted 42% of another's dataset, and any key with write access could pin 75% of every disk.

## Where the limit is enforced

| Option | Result |
|---|---|
| Count the cluster's bytes, and tell workers when to stop | It needs a coordinator, and lags by a poll, in which 400 GB/s pass any quota. Not built. |
| Refuse blocks at the quota | The first dataset stays for ever, and read-ahead has nowhere to go. Not built. |
| Drop the prefix's entries wherever they are | Their bytes stay in shared segments, so its writes still evict other teams' segments. Not built. |
| **Each tier enforces its share, and a prefix gets its own segments** | Chosen. No message, and nothing on the path of a hit: the account takes the last spare byte of an index entry, hence 255 rules. |

Entries carry the account, not only segments, because a rule usually arrives after the data. A change of the rules walks the cache once, as a pin does. So does a start with rules:
until that walk ends, the disk's old blocks are neither counted nor protected.

A quota gets exactly its share, so it is a bound, and a dataset just below it does not wholly fit. A reserve gets three standard deviations of the placement more, since it only protects.
With four, a reserve of 20 MiB on two disks took 38. With disks, the memory tier protects the same fraction of itself: the whole reserve would lock memory for a dataset that is idle and safe on disk.
Under a quota, a block that leaves the disk leaves memory too. Two independent limits would have allowed twice the quota.

## The policy inside a quota

FIFO would hit 15% in shuffled epochs over twice the quota (`eviction-policy.md`). The tier's rule of the third access needs its clock, which is too coarse for a small quota, and running
it faster would age every other team's blocks. So a quota has a window and a CLOCK hand over its segments, driven by its own rejected bytes. A disk's hand also reads the hits in memory, which
reach the disk only when the clock ticks. Those epochs hit 44%.

Shuffled blocks hid two flaws that whole files showed. These are the store's MiB in the second and third pass over 18 files of 100 MiB, with a quota of 900 MiB on three workers:

| Policy | MiB |
|---|---|
| No quota, in a tier of that size | 1,014, 1,033 |
| The hand evicts any segment without hits | 1,351, 1,319 |
| It evicts only after misses of 2.5 quotas without a hit | 1,195, 1,336 |
| **Also, the window counts writes in progress, and yields an eighth early** | **1,029, 1,068; again 1,014, 976** |

The first pass had cleared the hits, so the hand ran through the cached files just before their turn. And a window that was exactly full took turns with the main part, and replaced it bit by bit.
A dataset that returns after its eviction hits 99% in its eighth pass.

A block that was fetched ahead and evicted unread paused read-ahead for the whole worker, so one small quota would have slowed every team. The pause is now per quota.

## Measured

Three workers with 300 MiB of disk and 256 MiB of memory each, on three shared cores, one run.

| Step | Result |
|---|---|
| Two datasets of 215 MiB, one reserved, then a scan of 2,700 MiB | The reserved one keeps 100%, the other 1.3% |
| Three passes over 600 MiB under a quota of 300 MiB | 294 MiB cached; 601, 392 and 420 MiB fetched; the unreserved neighbor keeps 100% |
| The same under 60 MiB | 57 MiB cached; 657, 600 and 616 MiB fetched |

The later passes under 300 MiB took 2.8 s against 1.8 s cold, probably because the window is smaller than the read-ahead, which then pauses. A quota's window does not grow as the tier's does.

## The pin grant

Letting write access imply it, unless a key has `pin = []`, would have kept old keys files working, and left the default unsafe. So it is explicit, with an upgrade step. A key with `read-write = ["*"]`
needs none: it sets the quotas, and it is the only key of a cluster without a keys file. Existing pins stay.
