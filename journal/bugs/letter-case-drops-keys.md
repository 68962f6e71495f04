# One `[[Key]]` in a keys file dropped the `[[key]]` tables before it

**Found by** the tester of the operator's tools.

**How it showed.** The worker became ready, and denied the keys of the earlier tables.

**Cause.** The decoder matches names in any letter case, and each new spelling replaces the field. `Read-Only` likewise replaced `read-only`.
In the configuration file, a key in `[worker]` silently replaced the same key in `[Worker]`.

**Fix.** A keys file with two spellings of a name in one table is refused, and so is a configuration file that sets one flag of a command twice.
Files that were applied whole are still accepted.

**Tests.** Two cases of `TestInvalidKeysFileNamesTheCauseAndNoSecret` and one of `TestInvalidFileNamesTheCause` failed without the fix. The tester's script gets the refusal.

**Cost.** A worker with such a file no longer starts.
