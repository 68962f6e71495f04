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
  wins within 25 ms is refunded. In an overloaded ring or a cold dataset little is prompt, so after 32 hedges there are at
  most 5% of the prompt answers. With one slow worker every hedge is refunded.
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

