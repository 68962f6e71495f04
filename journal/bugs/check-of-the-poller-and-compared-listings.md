# Check of the poller, compared listings and withheld pages

A second reader reviewed the shared poller, the comparison of first listings (R13), the kernel timers, redirected samples and withheld pages, and ran them on real processes.
No wrong answer was found. All runs were on four heavily shared cores.

## Finds

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Heartbeats, pings and block reads of idle connections stayed unread for up to 220 ms | A hit waits for the running batch of events. One read on the poller did so for each of its requests, and counted as at most 125 µs of work | The second such wait of a read leaves the poller | `TestConsumerThatLeavesThePollerDelaysNoOther`, `TestHitCallsBeforeWaitOnlyIfItWaitsForAnEvent`. No test covers the line in the worker that connects them |
| A first listing sent a failed LIST again | After an error, the comparison opened a view | It returns the error | `TestScriptComparedListingFailsWithItsFirstStoreRequest` |
| Nothing required the seeds to reach a comparison | It had no counted branch | `first_listing_confirmed`, `first_listing_differed` | The sweep |
| `TestCallersThatWaitForOneLargePageReadItAtRelays` did not finish in 70 s, in one of three processes that shared a core under `-race` | Probably its need for a request rate | A test that marks the listing hot, and adds a view server and a failing relay | `TestWithheldPageIsReadAtARelayOrAgainAtItsOwner`, which three mutations fail |

The waits were traced on three workers at 30,000 operations/s, with one kill. Before the fix, 2,195 reads of the poller waited over 2 ms for the lock, some of the longest 10 and 12 times.
**Leaving at the first wait** cut that to 2 reads, but at 12,000 operations/s an operation took 105, 117 and 112 µs against 102, 94 and 92. The machine was noisy, but all three pairs agreed.
So the first wait now stays on the poller. A heartbeat would wait for that batch anyway, and a few such reads saturate the poller. This form took 105, 111 and 89 µs against 99, 109 and 109, which is within the noise. Its waits were not traced.

## Runs

| Run | Result |
|---|---|
| 19 workers, killed, paused and drained in turn. Each of 1,388 directories got a direct write, overwrite, delete, marker or write-through, and then three listings with stats | 18,555 answers equalled the store. 1,052 comparisons were equal and 420 differed. The deletes through the cache were refused, by a mistake of the script |
| The audit's `pipelines` on 17 workers | 693,214 observations, 341 comparisons, no violation of P1 to P6. **It failed on availability:** three reads found the 45 s of their step used up. Single requests took up to 10 s on these cores |
| A build that withholds half of all pages and compares from one replica on: `verify` on 17 workers with a gateway, under five faults | 128,374 requests, about 2,100 withheld pages, no violation or error |
| The same build: the audit with every interface and strict clients on 10 workers | 1,423,514 observations, about 1,000 withheld pages, no violation |
| `TestHotKeysUnderFaults -hot 3m`, before the fixes | Passed. At 300 hot reads a second, it probably relayed nothing |
| 67,000 short connections and eight clients that stop reading, with an access log that blocks; the second half with 400 descriptors | No wrong byte and no leaked descriptor or goroutine. A steady client waited at most 30 ms |
| 2,000 seeds | 170 had an equal comparison and 106 a different one. **None catches the mutation that skips the comparison;** only a script does |

Key expiry, the usage counters and the timers were only read. The poller touches no mapped file. A long event that a small peer message starts still runs on the poller.

## Changed tests

| Change | Verdict |
|---|---|
| `TestScriptSamplesMoveAHotListingToItsOwner` follows redirects | Confirmed. It has the same eight samples and assertion, and one more. |
| `TestEnvelopeBacklogIsBoundedAndDelaysNoHeartbeat` | Confirmed. The limits are the same. The test now passes `isQueueFull` itself, so it does not cover that argument in `HandleMessage`. |
| The simulator's router follows a sample's redirect | Confirmed. The real router does so, and the oracle checks each answer as before. |
| `TestRelayedRequestsStayStrict` sends its strict calls first | Confirmed. It still allows no strict call to lose its flag, and only tolerates a hedge of the others. |
