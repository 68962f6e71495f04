# On the mount, a slow or unreachable store broke lookups that the cache had answered

**Found by** the tester of the mount's fixes. [The probe before `ENOENT`](mount-first-lookup-under-absent-directory.md) caused both symptoms.

- With 1 s of store latency, `mkdir` of a directory that another mount had removed gave `EEXIST` 30 times in 45 s.
- In an outage of 3 s, `exists()` of a file that was cached as absent raised `EIO` after 0.9 s.

**Cause.** The lookup returned the probe's error. For a directory that the kernel knows, the probe also shared the lookup's 500 ms, after which the mount answers with the directory.

**Fix** (`internal/cli/fuse/discovery.go`). The probe has its own timeout of 1 s, and without an answer the cached absence stands. After a timeout or a transient
failure, lookups skip the probe until one in the background is answered in time, or for `--timeout`.

**Tests.** `TestNamespace/misses-during-outage` and `mkdir-with-slow-store` failed before the fix. Both scripts hold. In the first, one `mkdir` still gives `EEXIST`, as it did before
there was a probe, because the cache's own listing outlasts the 500 ms.

**Cost.** An outage delays misses by 1 s once per `--timeout`. Meanwhile the first lookup of a direct write under an absent directory can miss it, which is a known issue.

**A paused worker.** The tester of the follow-up fixes got `ENOENT` from 1 or 2 of about 750 first lookups, 1 to 1.5 s after a worker was paused. `discoverDirectory` took the worker's silence for the store's,
and suspended discovery for the whole mount. The worker now applies the 1 s itself and answers 503, so the mount waits out a takeover as for any lookup. `TestFirstLookupsBesidePausedWorker` failed before that, and the tester's script
had no `ENOENT` in 875 lookups. The cost is that a miss whose probe goes to a silent worker waits for the takeover instead of 1 s.

**Later.** [mount-lookups.md](../mount-lookups.md) has what replaced this state.

**It returned with that change,** for an outage: the probe waited for `--timeout`, and its error then counted as an unanswered lookup of a known directory, so `mkdir` gave `EEXIST`.
The test had been changed from held listings to delayed ones, which hid that. The earlier release's tests, run against the new binary, found it.
A directory that the cache lacks now gives `EIO` instead (`errUnconfirmedAbsence`), and `TestNamespace/mkdir-during-outage` fails without that.
The case in which the cache itself takes over 500 ms stays open, because a LOOKUP does not say whether `mkdir` has sent it: `TestKnownIssuesOfMount/mkdir-after-unanswered-lookup`.
