# DeleteObjects waited 30 s for each 32 keys of a store outage

**Found** earlier, and recorded as a [known issue](relay-answered-for-the-owner.md).

**Cause.** 32 keys ran at a time, and each waited for the router's own timeout.

**Fix.** 32 goroutines take keys from one queue, and each ends at its first `ServiceUnavailable`. The keys that remain get that error too. The review suggested starting no key after the first such error.
But that error also has causes in one key, such as a faster direct writer, which would then keep the others from being deleted in every retry.

**Tests.** `TestKeysOfABatchWaitOnceForAnUnavailableOwner`, formerly marked, failed without the fix. `TestOneUnavailableKeyStopsNoOtherKey` guards the other side.
On three workers with a paused store, a request for 100 keys now fails after 30 s, instead of 120 s.

**Cost.** A request with 32 unavailable keys leaves its later keys to the client's retry.
