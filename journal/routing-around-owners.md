# Routing around owners

## The problems

1. **Most listings were forwarded.** A listing went to the owner of its hash, which asked the view server for a slice: two
   passes through event loops, a goroutine, a deadline and two CBOR messages, 150 µs or more against about 25 for a hit.
2. **One worker held up every caller.** A caller sends one request at a time. With a tenth of the workers dead, each caller
   meets one within ten requests, so the rate is zero for the takeover however fast that is. A worker that was stopped for
   96 of every 100 ms did the same once its queue grew.
3. **Stalled clients asked for the ring ten times a second** each, which is 150,000 requests a second at the target.

## One mechanism for the first two: redirects (R20)

Any worker may answer from its own views, in the step in which the request arrives. If it cannot, it names the server of
a view that it watches. Nothing waits, nothing is sent between workers, and no state changes, except that a page counts as
a use of its view. So the engine's part is two read-only functions, and every decision about who is slow is the client's.

| Option | Verdict |
|---|---|
| The second worker asks the view server for the client (proposal E) | Not built. It costs a forwarded request, about 100 µs, exactly when the survivors are short of CPU, and the second worker would need its own timeouts for a slow view server. |
| The second worker redirects | Chosen. Two hits, and the client skips a view server that it knows to be dead. |
| A hint on the reply to a forwarded listing (proposal H) | Not built. At the target a client lists 8 directories a second among hundreds of views, so it would forward most of them for minutes. A redirect is cheaper than a forward even the first time. |
| Hints for stats too | No: 2 billion files have 60,000 views, which no client can keep, and a stat needs one only during a fault. |

**What a view server may answer.** A page that `readCachedSlice` permits as a *first* listing, since only the owner of the
hash knows of repetitions (R13), and without dirty names. A stat of a clean, present path that is no marker. Never a
strict request, an absence or attributes. Every sync and every owner's miss revokes at the view server before it is
acknowledged or served, which is why a listing could already serve these names. The exclusion of markers is stricter than
safety needs, because a clean marker is confirmed: only the script's own assertion catches that mutation, and the oracle
catches the other six. Half of the simulator's seeds send their clients' requests to random workers first, and probe
every worker's views when a version is first served.

**A redirect is an error value,** so a caller that forgets it cannot take it for an empty directory.

**One listing in 16 is still forwarded.** The owner learns from forwards that a listing is hot enough for a view of its own,
which keeps a table's busiest partitions from all landing on one view server. Each sample counts 16 times. It costs
about 1 µs per operation of the `peak` load (calculated).

**A refused page goes to its owner for up to 16 s.** Otherwise a directory that is being written would pay a second round
trip on every listing.

## When a client takes the detour

| Situation | Stat and page | Read without attributes |
|---|---|---|
| The owner is unreachable, or has answered `NotOwner` | At once | The version by the detour, the bytes from the next worker in rank |
| The owner is marked slow | At once; the owner gets nothing | The same, with the race of block reads |
| No answer after 25 ms | Hedged; the first answer ends the other | The hedge only gathers evidence |

- **A timer per call is needed.** At the target a client calls a given worker every 4 s, so nothing that it learns about a
  worker helps it. The timer is pooled with a context that stands for the call, and a prompt call allocates nothing. The
  price is that the caller's cancellation is noticed up to 25 ms late. A call with an earlier deadline is not hedged.
- **Hedges cannot amplify an overload.** A hedge costs 20 credits, a prompt answer of an owner earns one, and a hedge that
  overtakes its call is refunded. In an overloaded ring or a cold dataset little is prompt, so after 32 hedges there are at
  most 5% of the prompt answers. With one slow worker every hedge is refunded. At first only a win within 25 ms was,
  which would stop the hedges of a busy ring when it needs them. That change was not measured by itself.
- **A late read is usually a miss.** A second route would repeat its GET. So its owner counts as slow only if the hedge was
  prompt and the late answer then turns out to have been a hit.
- **Wrong guess: a hedge that wins shows a slow owner.** During a takeover every survivor holds the requests for its new
  paths, so all of them would be marked. The owner must also have answered nothing else meanwhile.
- **Wrong guess: a hedge that the budget refuses can be dropped.** The 256 late calls of one batch fire together, and 32 get
  a hedge. The others now try again.
- **A batch of reads is not hedged:** megabytes of hits can take 25 ms on a healthy link. It skips an owner that is marked slow.

## The slow worker still has to leave

With detours its queue never grew, so it was **never** removed: a CPU quota stops a process for less than 100 ms at a time,
and the threshold was 100 ms. Before, it had left after 16 s because of the backlog. S3 requests, misses, rounds and its own
views still wait for it, so the threshold is now 75 ms, and it leaves after 7 to 9 s. The rule that a worker which is slow
for 5 s stays rules out much less.

That alone made it flap. Its 200 ms tick keeps in step with the moments in which it runs, and replies to a joiner arrive
within them, so outside the ring it saw no delay at all. It now samples timers at 20 different phases, as a joiner that was
slow and whenever a round trip was over 9 ms.

## Ring requests

A backoff would have learned a new ring later. Instead, a member that has answered "unchanged" holds a long poll for 4 s and
answers it when its epoch changes. While two members do, the client asks nobody. That is one request a second in place of
ten, and the ring arrives within two round trips in place of up to 100 ms. A member without leases, which may be cut off
from the next epoch, ends the poll within a second. A worker gives polls at most a quarter of its calls in flight.

## Measurements

`peak` on 10 workers that share two cores, 6,000 operations a second, 3 million files. One build, with the hints, detours,
relays and the lower threshold switched off and on, alternately. The machine had a load average of 47 to 94 on 32 cores,
so the stopped worker often could not use its 4 ms. No run had an error or a wrong answer.

| | Off | On |
|---|---|---|
| One worker killed: worst second, % of the rate | 54, 99, 99 | 100, 98, 99 |
| The same: p99 of six seconds, ms | 721, 344, 37 | 35, 37, 47 |
| The same: slowest request, s | 0.95, 0.98, 0.89 | 0.85, 0.89, 0.92 |
| One worker stopped 96% of the time: worst five seconds, % | 100, 68, 86 | 99, 100, 100 |
| The same: worst second, % | 94, 32, 45 | 97, 98, 99 |
| The same: slowest request, s | 0.41, 2.10, 1.18 | **1.90**, 0.43, **1.77** |
| Steady worker CPU per operation, µs | 136, 155, 168 | 134, 137, 130 |

All but the first CPU figure include one second for which the script counted no operations, so they are an eighth too high.

At 18,000 operations a second with 30% on one key, the busiest and the median worker used these cores, one run each:

| Hot key | Before | Two levels |
|---|---|---|
| A listing with a dirty name | 0.605, 0.127 | 0.198, 0.158 |
| A path (one level of relays before) | 0.202, 0.142 | 0.104, 0.077 |

The timer of a hedged call is within the noise for concurrent callers (about 3 µs of CPU per stat, client and server
together). A lone caller's round trip took 45.5, 48.0 and 49.1 µs with it, and 43.1, 44.6 and 50.6 without.

**The reference run gave no usable figure.** On 72 workers at 96,000 a second, the 32-core machine's CPUs waited 250 to
1,030 s for their host in each run of 90 s, and five of six runs never worked off the cold start's backlog. The least
disturbed one had the routing on, before the refund of late wins, and missed both goals: 82% and 3.7 s with a tenth killed,
76% and 7.3 s with the stopped worker. The cause was not separated from the host's. None had a wrong answer.

## What stands in the way

- **The slowest request.** A listing whose view server is the slow or dead worker has no other route, nor has a stat
  whose owner and view server both are. A new view needs a round that includes that worker (R4, R9). So these wait for the
  takeover or the drain: about 1 s after a crash, and up to the worker's backlog for the 7 to 9 s before it drains.
  With a tenth dead they are about 2% of the requests (calculated).
- **S3 requests** need attributes, so only their listings take a detour.
- **A read whose owner is paused** waits 1.4 s for the connection's timeout, unless stats have marked that owner slow.
