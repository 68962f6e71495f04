# A list option with a line break kept only its first line

**Found by** the tester of the operator's tools. `64f86ac` has it too.

**How it showed.** With `default,` and `READY` on two lines of `commit-markers`, in TOML or in the environment, `READY` was no marker: a file's old bytes were read after it. Nothing was logged.

**Cause.** pflag's `StringSlice` reads one CSV record and ignores the rest. `--endpoints`, `--s3-domain` and the lists of the tools had that type too.

**Fix.** `config.NewStringList` reads every record, trims the elements and drops empty ones. `--worker-pids` already refused a line break.

**Test.** `TestEveryListFlagKeepsAllLinesOrFails` visits every command, and failed without the fix. The tester's script holds for both sources.

**Cost.** A configuration with such a value now means what it says, so its markers differ from those of a ring that an earlier build has formed.
