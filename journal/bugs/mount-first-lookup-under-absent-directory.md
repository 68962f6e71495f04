# On the mount, a direct write under an absent directory is missed at its first lookup (open)

**Found by** the tester of the connectors, in 10 of 10 tries. `out/` is found absent, a pipeline writes `out/part` directly, and
opening that name gives `ENOENT` for up to the staleness bound.

**Cause.** The kernel resolves one component at a time. It looks up `out`, which a cached empty listing answers, and never
asks for `out/part`.

**Not fixed.** That LOOKUP is the same request as the one for `stat out`, and does not carry the rest of the path. Only a LIST at
the store for every absent name could answer it, so that no repeated miss on a mount would be served from the cache. That was
not built. `ringcache sync` makes the directory visible.

**Test.** `TestKnownIssuesOfMount/first-lookup` is marked as an expected failure.
