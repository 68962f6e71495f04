# Hot paths

Only a path's owner may say which version is current, so a key with a fifth of all requests gives its owner
0.8 + 0.2 N times the mean request count in a ring of N. The goal is that no worker uses twice the mean CPU.

## The mechanism

The owner flags a hot path in its responses. For 5 s a client then sends requests for it to a random worker, which
combines them into one request to the owner. A caller joins only a request that has not been sent: the answer to one in
flight may predate a write that was acknowledged before the caller arrived.

- **Combining needs a pause.** With a round trip of 100 µs, requests overlap only above 10,000 a second on each relay. A
  relay with concurrent callers therefore waits 1 ms between requests. A lone sequential caller never waits.
- **No hysteresis was needed.** Clients return to the owner when their 5 s end, and it flags the path again if it must.
- **Bytes are separate.** A hot block of 32 KiB or more is read from a copy on any worker, after a stat at the owner.

## What was measured

`ringcache bench hot-key`, with relaying compiled out and in, alternately, three runs each. The machine was shared, at a
load average of 80 to 170.

| Ring and load | Busiest worker / mean, direct | Relayed | Cores of all workers, direct | Relayed |
|---|---|---|---|---|
| 8 workers, 40,000/s, 256 callers per connection | 1.08, 1.25, 1.21 | 1.02, 1.03, 1.07 | 1.02, 1.29, 1.45 | 1.64, 1.61, 2.11 |
| 8 workers, 30,000/s, 1 caller per connection | 1.77, 1.70, 1.63 | 1.18, 1.02, 1.03 | 1.89, 2.01, 1.81 | 2.95, 2.15, 1.96 |
| 16 workers, 21,000 to 25,000/s (generator-bound), 4 callers per connection | 2.22, 2.19, 2.11 | 1.45, 1.41, 1.48 | 1.62, 1.59, 1.80 | 2.12, 2.20, 2.44 |

**The wrong guess.** The first detector counted requests, and relayed any path with 35% of an owner's. In the first row
that met the goal and was a loss: the cluster used half as much CPU again, and even the owner used more than before.
A worker pays per batch and per thread wake-up, not per request, so the imbalance in CPU is far below that in requests,
while a relayed request wakes threads on two workers.

Two changes followed:

1. The detector samples cost. A batch costs 8 lookups, and is charged to a path only if it holds nothing else, since only
   such a batch disappears when the path is relayed. This alone was not enough: at moderate rates nearly all batches
   are single, and the second row still relayed.
2. The verdict has two levels. Above about 10,000 unbatched requests a second, rings of 5 or more relay. Below that, only
   rings of 10 or more do, because up to 8 workers the direct figure stayed under 2. The third row is this final rule.

## Listings, and large rings

The sections above describe one level of relays with a pause of 1 ms. At 300 workers each relay gets 1,200 requests a
second of a key with 30% of the load, so it hardly combines, and the owner would get 150,000. Listings were not relayed.

Calculated for 300 workers and 360,000 hot requests a second. A worker's other load is 2,800 requests a second.

| Design | Requests a second at a relay | At the owner | Longest pause |
|---|---|---|---|
| All workers, 1 ms | 1,200 | 150,000 | 1 ms |
| √N relays, 1 ms | 21,000 | 17,000 | 1 ms |
| 4√N relays, 8,000 a second together (built first, 358f7eb) | 5,200 | 8,000 | 9 ms |
| The same, 2,400 a second together | 5,200 | 2,400 | 29 ms |
| A tree with fan-in 4 and 3 ms | 2,500 | 1,300 | 12 ms |
| **All workers, then √N relays, each pausing √N / 2,000 s** | **1,200, and 2,000 more at a relay** | **2,000** | **17 ms** |

One level cannot keep both the relays and the owner near a worker's usual load without long pauses. The deeper tree can
deadlock while two workers have different rings. Two levels cannot, because only the call of a client passes a second
relay. The rates at the relays and the owner do not depend on the ring's size; the pause grows with √N.

**The first version failed its measurement.** With 30% of the load on one listing, 10 workers had a busiest worker of
8 times the median. The directory had a dirty name, so each listing was resolved at that name's owner, at about 100 µs. The
detector counted it as one lookup and seldom found it hot, and 8,000 of them a second would have been too many anyway. A
page now counts 4 units, or 32 outside the read loop.

A combined request has its callers' strictness in its key. Making it strict if any caller is would also be safe, but would
make the others wait for the store, and fail with it.

## One page for thousands of clients

On [300 workers](many-machines.md), 3,000 clients that listed one cold directory read 8 pages each in 30 s. Each page left one worker 3,000 times, which is 200 MB and
took that network 4 s. The next page's owner needed a slice from the same worker, so no client got ahead. A page was never relayed: it became hot only after all its requests had arrived, and the next page had another hash.

Now a listing is hot as a whole, a worker classifies it when it replies, and it withholds a page of 8 KiB or more from a client that can ask a relay.
The first 500 or so requests that a worker answers at once still get their page. Each client returns to the owners after 5 s.

Measured with 11 workers whose links were limited to 30 MB/s, and 800 clients, alternately on a loaded machine:

| | Slowest first page | Million entries/s |
|---|---|---|
| Before | 6.7, 3.8, 2.7 s | 1.7, 1.8, 1.4 |
| After | 1.4, 2.3, 2.3 s | 1.8, 1.9, 1.2 |

So the rate did not change in a ring of that size, where the clients drift apart by themselves. The gain at 300 workers is not measured.
The first two parts without the withholding had no effect beyond the noise. Several earlier trials were void, because the generator had run out of descriptors.

## Left open

The detector reports one key per worker. A table whose many partitions are each under 100 listings a second, and lie in
one view, loads that view's server.
