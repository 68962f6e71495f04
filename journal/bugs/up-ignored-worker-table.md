# `up --config` ignored the worker's table

**Found by** the tester of the operator's tools.

**How it showed.** With `commit-markers` in `[worker]`, a part was still old after its marker had been shown. The same file in `RINGCACHE_CONFIG` worked.

**Cause.** The workers inherited the environment, but `up` did not pass the flag on.

**Fix.** It passes the file to its workers and emulator.

**Test.** `TestUp` failed without the fix. The tester's script holds.

**Cost.** The file's top-level keys now reach those processes too.

**What remained.** The tester of the cluster's fixes found that `staleness-bound` in `[worker]` was still ignored, because `up` passed its own defaults as flags. The same held for
the limits and for `[emulator]`. It now omits a default that the process has from elsewhere. With TLS, the suggested commands failed, so `cluster.env` now names the authority.
`TestUpDefaultsYieldToTablesOfItsProcesses` and `TestUpWithTLSExportsHTTPSEndpoints` failed without these fixes, and the tester's script holds.
