# HEADs and LISTs fail while the store drops new connections, although open ones work

**Found by** the tester of the changes to views, recovery and the hot path. It came with `a50bfb62`, and 0.2.0 has the same symptom.

**How it showed.** One worker served 8 closed-loop callers of strict HEADs, GETs and PUTs. Then a packet filter dropped every SYN to the store, and the callers rose to 32 for 25 s.

| Build | Answered | Failed with 503 | Slowest |
|---|---|---|---|
| `d893da3a` | 4,403 | 0 | 0.4 s |
| With `a50bfb62`, two runs | 172 and 1,177 | 112 and 81 | 20 s |
| The same, with every request on `net/http`'s pool | 5,933 | 0 | 0.3 s |
| The same as the second row, without the filter | 24,621 | 0 | 0.2 s |

With 12 callers, only HEADs failed, while GETs and PUTs took at most 0.2 s. With 30% of the SYNs dropped nothing failed, and the slowest HEAD took 3.1 s instead of 0.2 s.
A store that resets new connections, or accepts them and does not serve them, showed no clear difference between the builds.

**Cause,** by reading. `listTransport.RoundTrip` waited only for its own dial, whereas a request in `net/http` takes the first connection that becomes free.
[The design](../shared-store-connections.md) expected the retry to take the idle connection, but there was none by then:
- The dial ends by the attempt's timeout, so `takeIdleClosing` has the client close its idle connections, which cannot be replaced. GETs and PUTs then fail too.
- `net/http` passes a free connection straight to a waiting GET or PUT. It is never idle, so a HEAD that asks only for an idle one gets none.

**Fix.** `a50bfb62` is reverted, so every request uses the one pool of `net/http`. The same script then had 7,930 answers and no failure, and the slowest took 0.3 s.

**Cost.** About 7 µs of worker CPU time per operation at the full size's rates, by [the earlier runs](../tls-on-the-poller.md#each-change-by-itself). It was not measured again.

**Test.** `TestDialingHeadTakesIdleConnection`, which was marked as expected to fail until then.
