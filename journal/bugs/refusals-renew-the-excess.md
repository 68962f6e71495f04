# A takeover starts a storm of refusals

**Found by** the [check of admission in a takeover](check-of-compatibility-and-takeover-admission.md). A reviewer traced the cause.

**How it showed.** After a crash, a worker's queue overflowed, and it refused calls on arrival for the rest of the run.

**Cause.** The router never repeated a refusal of admission or of the store's queue. So a short overflow failed young reads, whose callers sent the next at once and renewed it.
The refusal of a takeover was repeated five to ten times a second.

**Fix.** A native client repeats a refused read, listing or sync with backoff until it is 18 s old. The refusal of a takeover has its own frame, and backs off too. That of a congested connection
keeps its rate, since fewer attempts would fail large reads on a slow link.

**Result.** Five workers of 1 GiB, 16,000 closed-loop callers, and a store that serves 24 requests at once. Two alternating runs each. The load exceeds the store, so some calls must fail.

| Phase | Failed calls before | After | Stats a second before | After |
|---|---|---|---|---|
| 12 s without a fault | 2,480; 0 | 0; 0 | 922; 930 | 912; 923 |
| 18 s after a crash | 546,101; 578,324 | 4,722; 5,575 | 1,016; 1,043 | 1,008; 1,094 |
| 22 s with another worker paused | 841,206; 1,251,995 | 9,384; 9,030 | 995; 996 | 1,034; 1,031 |

The audit ran once for each scenario, on five cores of a heavily loaded machine, and without a run of the old code for comparison.
`rolling -strict -all-interfaces -workers 5` passed without any `SlowDown`. Its slowest operations on a mount took 71 and 126 s, for a cause that was not traced.
`overload` failed with 64 refused requests before any fault. All of the printed ones were writes.

**[Fixed later](short-overflow-fails-writes.md).** An S3 endpoint passes the refusal on at once. By reading, requests that waited there would fill its limit on requests in progress, and the same key's hits would be refused. S3 clients have their own backoff.
`TestKnownIssueShortOverflowFailsS3Read` shows it. A write is not repeated either, because the same error can come from a later step of it, and its body can be consumed.
`TestKnownIssueShortOverflowFailsWrite` shows that. It needs an error of its own for a write that admission has not started, and was not attempted.

**Tests.** `TestNativeReadOutlastsShortOverflow` and `TestRefusedNativeReadFailsAtItsTimeout` fail without the fix.

**Cost.** `ErrThrottled` comes later. The last attempt can itself wait in a queue, so the slowest call took 26 s instead of 19 s. An open-loop excess causes several refusals for each call (not measured).
