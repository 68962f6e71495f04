# The HTTP server under the S3 endpoint

## Problem

A signed HEAD or 4 KiB GET that hits the cache should cost 1/1.3 of what nginx spends on an unsigned one. Earlier
measurements had put net/http at 0.8x nginx, fasthttp with SigV4 at 1.06x, and an event loop with a minimal parser at
1.7x. The server must also notice a client that disconnects during a mutation, because a write may be resent to the
store only while its client waits. fasthttp cannot report that, and an event loop cannot call a backend that blocks.

All figures here come from a 32-vCPU virtual machine shared with other jobs, at load averages of 60 to 160, over
loopback with BBR. Equal runs differed by up to 1.5x, so only ratios from adjacent or simultaneous runs mean anything.

## Options

Each server verified SigV4 with the same code and answered 4 KiB GETs from a map of 20,000 keys (Zipf), on 2 cores,
to wrk with 128 connections and the AWS SDK's headers. The three alternatives had a bare handler: no metrics, timeouts
or operation dispatch. They were throwaway programs and were never committed.

| Server | Thousand requests per CPU-second, 7 alternating runs | User, kernel µs | Ratio to `http1`, 3 simultaneous runs |
|---|---|---|---|
| net/http | 15.5 [15.2-19.2] | 32.0, 32.2 | 0.43, 0.39, 0.39 |
| fasthttp | 27.7 [22.7-30.4] | 15.8, 20.3 | 0.71, 0.71, 0.63 |
| gnet event loops, with `http1`'s parser | 40.5 [26.5-50.6] | 7.3, 17.4 | 1.17, 0.98, 0.94 |
| **`internal/http1`, a goroutine per connection** | 37.9 [35.4-51.9] | 9.1, 16.4 | 1 |

The event loop is within the noise of `http1`, and would need a second, non-blocking path through the router for every
request that might miss. `http1` was kept.

Its changes, each removed alone. Alternating runs could not resolve the first two, so all variants ran at once on the same cores:

| Change | Gain, 3 simultaneous runs |
|---|---|
| Serve inside one `RawConn.Read` and wait after a short read, which saves the read that ends in EAGAIN | 1.04, 1.07, 1.07 |
| `recvfrom` and `sendto` as raw system calls, which bypass the scheduler | 1.07, 1.09, 1.11 |
| Both, and buffers that return to a pool between requests, against a plain `net.Conn` loop (still used for TLS) | 1.16, 1.32, 1.31 |

Timeouts are a tick count that one sweeper checks, so a request sets no timer. That was not measured alone.

## On a real worker

`ringcache bench compare SCENARIO --server-cores 2 --servers s3,nginx,varnish`, closed loop, 3 rounds, per CPU-second:

| Scenario | ringcache | Best peer | Ratio |
|---|---|---|---|
| `stat` | 38,000 [36,600-44,300] | nginx 27,800 [27,400-30,800] | 1.37 |
| `read-small` | 36,800 [27,800-42,600] | nginx 38,200 [36,100-53,700] | 0.96 |
| `read-small`, a later run | 32,600 [31,100-33,800] | nginx 29,900 [27,900-30,000] | 1.09 |
| `read-range`, before blocks were sent with sendfile | 1,590 [1,450-1,870] | Varnish 1,510 [1,430-1,730] | 1.05 |
| `read-large`, the same | 186 [181-227] | Varnish 223 [201-228] | 0.84 |

With both servers loaded at the same time on the same cores, `read-small` gave 1.21, 1.07, 1.46 and 1.08.

Profile of `read-small` at 23 µs a request:

| Part | Share |
|---|---|
| Kernel: one send (40%), one receive (7%), epoll, clock | 53% |
| Router, entry table and block index; mostly cache misses, and half of it the block index | 20% |
| SigV4; SHA-256 itself is 4% | 9% |
| Go scheduler | 3% |
| Copying the body behind the header | 3% |
| Parsing, headers, dispatch, metrics | 12% |

A server with no user time at all would be 1.9x this one. The largest part that can still shrink is the block index.
Large reads are 91% kernel time, a third of it the copy into the socket.

`stat` through a random one of 8 workers, with 512 clients and 4 cores in all, gave 12,900 [11,600-18,400] per CPU-second
against 25,300 [24,200-26,100] for one worker just before: 0.51x, where the target is 0.7x. Seven requests in eight take
a second hop, which adds two sends, two receives and two goroutine wake-ups unless they are batched. In a profile,
sends between workers cost half as much as sends to clients. The gateway avoids the hop.

## Listings

The first encoder escaped keys byte by byte and formatted each time with `time.AppendFormat`: 4.5, 3.3 and 3.8 million
entries/s in `BenchmarkListObjectsV2`, whose client shares the core. Testing eight bytes per branch and formatting the
date once per day gave 4.9, 4.3 and 5.0. Pages go out in chunks of 128 KiB, so a client that stops reading holds no more
than that. Hexadecimal encoding eight digits at a time gained about 10% of user time in quiet runs and nothing in the
others, and was dropped.

On a real worker, `bench compare list` gave 3.5 [3.3-3.8] million entries per CPU-second, where the target is 5. The kernel
takes 40%, because an entry is over 200 bytes of XML. No function of the encoder takes more than 8%.

## Many connections, and overload

At 10,000 GETs/s in an open loop on 2 cores, p99 was 4.5 and 6.7 ms with 128 connections, and 7.6 and 7.7 ms with 15,000;
p50 was 0.4 to 0.5 ms for both. Offered 150,000/s on 15,000 connections, the worker served 34,000/s, against 32,000/s in a closed loop.

Those excess requests waited in the client; none got a 503. Refusing a cache hit still costs the two system calls, the
parser and the scheduler, about 0.65 of serving it by the profile, so refusing half of a double load would leave no time to serve any.
HTTP/1.1 allows one request per connection, which bounds the queue. 503 `SlowDown` is kept for requests that pile up
behind a slow store or a takeover, and for connections beyond the limit.

## Wrong guesses

- A checksum on CompleteMultipartUpload looked rare enough to refuse. minio-go sends one with trailing headers on. It is
  now derived from the parts' checksums, with CRC combination for the full-object type.
- Error messages looked free-form. s3fs matches the word "pre-conditions" to detect an overwritten file, and needs the
  `Condition` element to report an existing one.
- Raw system calls hide from the race detector the ordering that it takes from socket I/O, so race builds use package syscall.
