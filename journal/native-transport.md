# The native transport

A cached stat is a 0.3 µs lookup, and one read and one write on a TCP socket cost 13 µs or more. Everything here is about
sharing or avoiding those system calls and the thread wake-ups around them.

The design: length-prefixed frames, many calls per connection, hits answered inside the read loop with one clock reading
and one write per batch, and pooled calls and buffers, so a hit allocates on neither side.

All figures are operations per worker CPU-second from `ringcache bench`, one worker on 2 cores, old and new alternately,
three runs each, in the order run. Other jobs held the load average at 70 to 120, so only differences that repeat count.

## Raw system calls, and no read that ends in EAGAIN

At 10,000 stats a second a stat cost 54 µs, of which the Go scheduler's monitor thread took a fifth: every ordinary system
call made by an idle process wakes it. The sockets are nonblocking, so `internal/rawsocket` makes raw calls, and its read
loop waits after a short read instead of reading again. The two were measured together.

| Load | Before | After |
|---|---|---|
| Stat, open loop at 10,000/s | 23,679, 22,517, 21,288 | 32,623, 28,838, 28,429 |
| Stat, 1 caller per connection | 61,573, 57,403, 45,823 | 68,653, 59,916, 53,250 |
| Stat, 16 callers | 241,634, 240,297, 260,575 | 346,119, 353,383, 295,726 |
| 4 KiB read, 16 callers | 111,917, 135,155, 129,768 | 127,161, 135,541, 151,339 |
| 1 MiB range | 1,877, 1,716, 1,663 | 1,811, 2,020, 1,563 |

Skipping the read can miss an end of input that arrives with the last bytes. The server notices it at its next response or
heartbeat, and the client skips the read only when it has no call in flight. Closing a socket waits for its read callback,
which would deadlock a read loop that closes its own connection, so `Close` shuts the socket down and returns.

## Pacing

With 16 callers, the first to wake started a write at once, and system calls were still over half of a stat's cost.
Now a write with concurrent calls ends in a ping, and later frames wait for the pong, which travels with the hits. The
figures are from a prototype in which any response ended the wait.

| Load | Before | After |
|---|---|---|
| Stat, 16 callers | 299,759, 287,475, 299,061 | 330,493, 325,124, 346,126 |
| 4 KiB read, 16 callers | 136,426, 157,707, 160,668 | 156,251, 172,769, 162,772 |
| S3 HEAD through 8 workers, 128 clients (two runs) | 13,967, 14,782 | 16,691, 15,503 |

That prototype made the server answer every batch of misses with an empty frame, a wasted write for a lone caller.
The explicit ping is sent only under concurrency. A timer was not an option: Go's are no finer than 1 ms in an idle process.

Letting the writer yield until its batch stopped growing raised the 4 KiB reads per write only from 9.4, 9.9, 9.2 to
9.9, 9.9, 10.6, and was not kept.

## Listings: two changes without a measurable gain

A profile of cached listings showed a tenth each for the monitor thread, woken by `writev`, and for growing the stack of
each handler's new goroutine. A raw `sendmsg` and a pool of 64 idle goroutines removed both from the profile, but the
listings of 20,000 entries per CPU-second stayed within the noise: 629, 560, 539 before; 706, 568, 318 with the first;
628, 664, 622 with both. The cost is per page, and a page ends with its view: pages averaged 700 to 1,400 entries although
the client asked for 16,000.

## Small calls behind bulk data

The size of a read is unknown when it is sent. It starts on the connection for small calls, and a hit over 128 KiB is
redirected to a bulk connection, unless the last four reads from that worker were large and it went there directly.
A miss is never redirected: the second request would look like reuse to the eviction policy, or find the block not
admitted and fetch it again. So up to 1 MiB from the disk or the store can precede a stat.

## What remains

With one caller per connection, 72% of the worker's time was inside system calls before the first change above, mostly the
loopback delivery of the response. With 16 callers and 4 KiB reads, 41% is system calls, and about 40% is cache misses in the
block index, the entry table and the block itself. The transport's own code is a few percent.

## Against the targets

Three runs each, on cores shared with other jobs (load average 60 to 160). Ratios are per worker CPU-second.

| Work | Command (`ringcache bench ...`) | Result | Target |
|---|---|---|---|
| Stat, 16 callers per connection | `compare stat --server-cores 2 --files 30000` | 10.4x nginx (294,000 to 353,000) | 8x |
| 4 KiB read, 16 callers | `compare read-small`, the same | 4.5x (129,000 to 146,000) | 5x: missed |
| Stat and 4 KiB read, 1 caller | `--callers-per-connection 1 --files 10000` | 1.42x and 1.35x | 1.3x |
| S3 HEAD through 8 workers, against 1, both on 4 cores | `stat --protocol s3 --clients 512` | 0.55, 0.43, 0.44 | 0.7: missed |
| Cached listing, entries | `list --files 100000` | 13.1, 15.0, 12.4 million | 20 million: missed |
| Cold 10 GiB read, against 90 MB/s | `cold-file --file-size 10GiB` | 8.3x, 7.8x, 17x | 10x |
| Cold 10 GiB write, store in tmpfs | the same | 5.1x, 9.1x, 13.7x | 10x |
| Stat p99 at 20,000/s, 128 and 15,000 connections | `stat --clients N --callers-per-connection 1` | 5.6 and 6.6 ms; 5.5 and 8.7 ms (two pairs) | equal |
| 4 KiB reads offered at twice the closed-loop rate, 1 core | `read-small --clients 4096 --rate R` | 57%, 76%, 77% of that rate | 90%: missed |

- Through 8 workers, the native hop is about 35% of the profile, which alone caps the ratio near 0.65. The rest of the gap is
  the S3 work itself, which cost more with 8 processes on 4 cores, probably through CPU cache misses.
- The cold file followed the CPU that the processes got: the workers had 2.3, 1.7 and 3.4 cores during the three reads.
- At twice the rate the worker had only 0.6 to 0.85 of its core, so that row does not show whether it or the generator
  was the limit. Hits are never shed: they wait in the client.
