# The limit on store connections collapsed and stayed low

**Found by** the testers of stress, of the data path and of the S3 endpoint.

**Symptom.** After a store restart of 2 s, each worker kept about 7 connections, and a third of 120 later uploads failed. A hanging prefix, or
50 requests/s with the byte 0x7f in `If-Match`, took the limit to 4 for every tenant. A worker whose new connections were refused closed the
ones that still worked.

**Cause.** Any unanswered request without a reused connection counted as a shortage of connections, even one that net/http never sent. Only
responses raised the limit. Fair queueing shares turns, so requests that hang for seconds came to hold every slot.

**Fix** (`scheduler/connections.go`).

- A failure is no shortage if a connection that was opened later has been answered. Refused dials count only once a later request is answered
  on a reused connection, and they close no idle connection.
- From 5 s after the last shortage the limit recovers: by 1.5 for each answered dial, and by doubling twice a second while no short request waits.
- A prefix whose last four attempts had no answer gets at most half of the window.
- An attempt that never asked for a connection is not reported to the scheduler, and an invalid header gets 400.

**Failed attempts.** Doubling with time regardless of the backlog overran a lasting shortage: 24 modelled workers on 300 connections had 2.6%
timeouts and 3,817 failed requests, against a limit of 1% and none. My first guess at the cause of that was the rule that a failure needs a
reused connection's answer; dropping it for timeouts changed no figure. It stays dropped, because a worker without a working connection cannot
meet it. So a pause of the store still lowers the limit, and the recovery covers that.

**Tests.** `scheduler/connections_test.go` and `TestInvalidHeaderIsRejectedWithoutLoweringTheConnectionLimit`; all six failed before. The
testers' five scripts hold.

**Cost.** In the model's lasting shortage (24 workers, 300 connections), 96% of the capacity instead of 97%. The bound on a hanging prefix
works by top-level prefix: a hanging subdirectory beside answered requests of the same prefix is not bounded.
