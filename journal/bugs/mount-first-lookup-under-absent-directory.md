# On the mount, a direct write under an absent directory was missed at its first lookup

**Found by** the tester of the connectors, in 10 of 10 tries. `out/` is found absent, a pipeline writes `out/part` directly, and
opening that name gave `ENOENT` for up to the staleness bound.

**Cause.** The kernel resolves one component at a time. It looked up `out`, which a cached empty listing answered, and never
asked for `out/part`. That LOOKUP is the same request as the one for `stat out`, and does not carry the rest of the path.

**Fix** (`discoverDirectory` in `internal/cli/fuse/lookup.go`, `internal/worker/storeprobe`). Before the mount answers `ENOENT`, a worker lists one key
under the name at the store, and the mount syncs the directory if there is one. Concurrent probes of a name, from any mount, share the next
LIST, so one name takes at most one LIST at a time however many hosts poll it. An earlier worker lacks the call, and its cached answer stands.

| Considered | Why not |
|---|---|
| A prefix sync for every absent name | It revokes cached metadata on the ring, and pollers would not share it |
| Answering with a directory, and `ENOENT` at the next request | The kernel then refuses to create that name without asking the mount |
| Reading the rest of the path from the caller's memory | It needs the permission to trace the caller, and fails in a sidecar |

**Tests.** `TestNamespace/first-lookup` failed before the fix. `TestProbesShareOnlyLaterListings` covers the sharing. The tester's script holds.

**Cost.** On a mount, a repeated miss is no longer a hit: every `ENOENT`, and so every creation, takes one more LIST, and waits or fails while the store does.
On the emulator with its default latency, on a busy machine, the medians of one run of 30 went from 0.7 to 27 ms for a repeated miss, and from 90 to 122 ms for the creation of a small file.
The probe also caused [two bugs with a slow store](mount-probe-fails-cached-lookup.md), and is now given up after 1 s.

**Still open.** While the store fails or takes over 1 s, the first lookup misses the write as before. The mount cannot tell that lookup from a repeated
miss, so waiting for the store would stall every cached job. `TestKnownIssuesOfMount/first-lookup-with-slow-store` shows it.
