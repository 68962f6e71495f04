# Check of the backoff and of restarts

A tester who had not written them checked the fixes of [waiting clients](waiting-clients-take-the-ring-down.md), [refusals](refusals-renew-the-excess.md),
[a client's start](client-start-fails-in-a-restart.md) and [a stopping gateway](stopping-gateway-refuses-connections.md), on real processes of a heavily loaded machine.

**Found.** [A client skips its endpoints after most workers have left](client-skips-its-endpoints-after-most-workers-leave.md). It is new with the backoff. No data was lost, and no answer was wrong.

## The mount's long waits in the rolling audit

The backoff is not their cause: 0.2.0 has them too. Both versions ran `go run ./test/audit -scenario rolling -strict -all-interfaces` side by side on four cores each, and then with the cores swapped.

| Run | Slowest mount read | Slowest mount write | Slowest native read | Failed reads that the audit reports |
|---|---|---|---|---|
| 0.2.0 | 59; 78 s | 100; 137 s | 11; 13 s | 760; 3,473 |
| Now | 98; 73 s | 159; 127 s | 15; 17 s | 0; 33 |

Two runs cannot exclude a smaller effect. The 33 were `SlowDown` at the gateway, which `TestKnownIssueShortOverflowFailsS3Read` stands for, so this audit can still fail.

In one sample of the audit's threads, 665 waited in the kernel's lookup and unlink paths, and 58 for an answer of a mount. On 0.2.0 those were 482 and 74.
This suggests a queue at the lock of a directory, which each create and unlink holds exclusively until the mount answers. The waits grow from each fault to the next.

## What held

| Load and faults | Result |
|---|---|
| boto3 readers and writers at a gateway, with and without TLS to the workers: six restarts of the gateway, kills, a pause of a worker and of the store, and a kill of all workers | 18,900 requests, none stale, mixed or lost. One failed while the test itself delayed the next gateway's start. |
| DuckDB in the run with TLS | 1,032 queries, none failed |
| 60 handovers of a gateway's port, each during a download | No failed start, and no truncated download |
| Twelve mounts, each cut off from all workers for 2 to 26 s | Every read and write succeeded, up to 4.5 s after the link healed (0.2.0: 1.0 s) |
| `go run ./test/audit -all-interfaces -partitions` | No violation |
| 16 kills, terminations and pauses in quick succession, under a light load | The slowest request took 3.0 s, as on 0.2.0 |
| All workers restart at new addresses | Reads resume when the ring is ready, as on 0.2.0 |

Not run: thousands of clients, the limits on connections, TLS on the S3 port, and roles.

## Changed tests

- `TestRefusalsFailOnlyARequestThatWaitedForNoTakeover` has the same refusals and assertions for an S3 caller. The fix justifies that, and `TestRefusedNativeReadFailsAtItsTimeout` covers the native caller's timeout.
- `TestDialNamesTheCause` only shortens the retry timeout of one case, and is as strict.
