# One poller, and fewer thread wake-ups

## Problem

An operation of `bench peak` took 110 to 130 µs of worker CPU time on 48 workers, against a goal of 55, with 1.8 to 1.9 context switches where 1 is the least.
[cost-of-an-operation](cost-of-an-operation.md) had rejected a poller, because Go runs the first ready goroutine on the polling thread. That was a wrong guess: it overlooked the second.
For each further ready goroutine the scheduler wakes a thread, which wakes another to look for work.

Unless stated, figures are from an idle 32-core virtual machine: 48 workers (`GOMAXPROCS=3`) on 22 cores, 67 million files, 64,000 operations/s, from about 40 s after a cold start.
No run had an error or a wrong answer.

## The floor, and the options

An echo server of 80-byte requests, with 25 connections and 1,333 requests/s per process. Eight processes of each kind ran at once.

| How it waits | µs per request, three runs | Context switches |
|---|---|---|
| A goroutine per connection, as before | 44.2, 39.4, 40.0 | 1.20 |
| The same with `GOMAXPROCS=1` | 37.7, 34.0, 34.2 | 1.01 |
| One thread blocks in `epoll_wait`, as event-loop libraries do | **78.7, 72.3, 72.6** | 2.94 |
| The same, with `runtime.Gosched` every 5 ms | 40.4, 36.8, 36.7 | 1.25 |
| One goroutine waits in Go's poller for a second epoll instance | 36.5, 33.3, 33.9 | 1.00 |
| **The same, and the sockets stay in Go's poller too** | 37.1, 33.6, 34.3 | 1.01 |

- **The floor on this machine is 34 µs,** not the 19 to 26 that was assumed. The kernel's `sendto` takes 16 of them, with the client's side of TCP and its wake-up, and `epoll_wait` 13.
- **A blocking poller is the worst.** By the runtime's source, its monitor takes the processor from a goroutine that has not been rescheduled for 10 ms, and then polls every 20 µs. No library was tried.
- The last row keeps `net.Conn` for all that blocks: handshakes, deadlines, bodies and TLS.

## Design

A connection's goroutine hands its consumer to the poller when its input is drained. The poller answers hits and runs the events of small peer messages.

- **Nothing may wait for one connection.** Before a write blocks, or a second large response, the consumer calls `LeavePoller`. That starts a new polling goroutine, and the old one finishes that read.
  So the serving code needs no nonblocking variant. A peer message that must wait for a full queue goes back to its goroutine.
  Waits for the protocol's lock were [overlooked at first](bugs/check-of-the-poller-and-compared-listings.md).
- **A busy server needs all its cores.** Once the poller has worked 500 µs more than it has waited, it releases the connections that become ready, and takes none for 20 ms. The server then behaves as before.
  Admission still reads the age of a socket's input.
- **TLS connections are not polled.** A read of `crypto/tls` can write, under a lock that a blocked writer holds. macOS has no poller either. [They are now](tls-on-the-poller.md).

## Each change by itself

| Change | Without | With | Method |
|---|---|---|---|
| The poller: µs | 130, 123, 133 | 115, 103, 123 | Twelve workers of each kind in one ring |
| The same: context switches | 1.92, 1.90, 1.87 | 1.60, 1.55, 1.61 | |
| The same at full load, stats per CPU-second: 128 lone callers | 47,700, 49,300, 49,000 | 55,500, 42,300, 51,100 | One worker on two shared cores |
| 16 callers per connection | 344,000, 320,000, 336,000 | 346,000, 336,000, 392,000 | |
| One caller | 17,600, 15,200, 17,800 | 15,400, 17,000, 16,800 | |
| Samples of listings are redirected: forwards per worker and second | 13, 12, 11 | 8, 8, 9 | Whole rings, alternating |
| [Compared first listings](compared-first-listings.md) | | | Measured in messages |
| The protocol's timers on one `timerfd` | | | Not measured alone. A trace on shared cores had 81 timers a second, each with a new goroutine. |
| Admission's CPU probe stops sooner while it finds no delay | | | Not measured alone. A trace had 45 samples a second. |

## Result

| Alternating, 26 s each | 3cd9345 | b71415c | Goal |
|---|---|---|---|
| µs per operation | 122, 117, 109 | 112, 103, 116 | 55 |
| Context switches per operation | 1.81, 1.91, 1.81 | 1.44, 1.43, 1.42 | |
| p99, ms | 9.7, 6.7, 6.1 | 7.2, 6.7, 8.2 | 5 |
| Seconds for which the vCPUs waited for the host | 77, 35, 35 | 44, 4, 13 | |

**Both goals are missed, and between whole runs the gain in CPU time is within the noise.** The new commit has the other changes of its day too, among them the usage counters (2 µs).
Its rings were still fetching five partitions per worker and second. An earlier commit with all of the above took 107, 106 and 98 µs in other runs, and fetched none in the last. That run's profile:

| Part | µs | Floor | How the floor was counted |
|---|---|---|---|
| `sendto`, `epoll_wait`, `recvfrom` and the scheduler | 40 | 34 | The echo server |
| 60 LISTs a second: the request 9.3, reading 4.5, hashing and parsing 3.4, the snapshot 0.9 | 18 | 5 | Calculated: a send, a copy and a hash |
| The poller, framing, clocks, counters, and what has no other row | 15 | 2 | Estimated |
| Finding the answer: stats 6.9, listings 3.5 | 10 | 2 | Calculated: CPU cache misses |
| Events and peer messages, half of which are heartbeats | 10 | 2 | Estimated |
| Waking other threads, the monitor thread and collections | 6 | 0 | |
| **Total** | **100** | **45** | |

## What stands in the way

- The goal leaves 21 µs beside the echo server's, for parts that take 60. Their profile is flat, since each request runs on cold CPU caches. In a ring of twelve, the largest functions were the hash of a page (2.4 µs) and the signer (1).
- **`GOMAXPROCS=1` saves another 12 to 21 µs** in a mixed ring: 100, 91 and 102 against 115, 103 and 123, and later 94 against 107. Adapting it to the load was not built. A worker at the target
  also serves 1.3 GB/s, so it would never run that way, and a burst would meet one processor until it is noticed.
- **Huge pages for the heap gained nothing certain:** 109, 105 and 121 against 115, 103 and 123.
- Delaying the poller to collect requests was not tried. At 1,333 a second, halving the wake-ups would add about 0.7 ms to each.
- **The p99 was not traced.** An attempt to separate the generator from the emulator left it four cores, and the p99 rose to 17 ms.
- A call on a mostly idle TCP connection takes three packets (calculated), because the client has nothing to send with its acknowledgment. Only fewer, shared connections change that.

## Cached 100 KB files

One worker on four cores, and 64 callers of one client on four others, with every byte verified. `ringcache bench compare read-small --file-size 100000 --files 5000 --clients 64 --callers-per-connection 64 --server-cores 4`, 3 s each:

| | Files per second | Worker cores |
|---|---|---|
| 3cd9345 | 63,200, 76,000, 71,400 | 2.9 |
| Large responses are read straight into their destinations (removed) | 63,400, 69,300, 72,300 | 2.9 |
| **That, and a large response ends the wait for the pong** | 77,900, 73,100, 86,300 | 3.0 to 3.2 |
| Both, with eight connections instead of four (not kept) | 66,100, 85,400, 87,400 | 3.3 to 3.8 |

The goal of 100,000 is missed. A file takes the worker 36 to 41 µs, 87% of it in sending (profiled on shared cores), so four full cores would serve 97,000 to 111,000. The generator uses 3.4 of its four cores.
The final code, with the second change alone, was compared only on shared cores, where the first made no difference beyond the noise.
