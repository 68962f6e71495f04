# `up --config` ignored the worker's table

**Found by** the tester of the operator's tools.

**How it showed.** With `commit-markers` in `[worker]`, a part was still old after its marker had been shown. The same file in `RINGCACHE_CONFIG` worked.

**Cause.** The workers inherited the environment, but `up` did not pass the flag on.

**Fix.** It passes the file to its workers and emulator.

**Test.** `TestUp` failed without the fix. The tester's script holds.

**Cost.** The file's top-level keys now reach those processes too.
