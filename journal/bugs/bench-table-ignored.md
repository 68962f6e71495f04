# Benchmark scenarios ignored the `[bench]` table

**Found by** the tester of the operator's tools.

**Cause.** The configuration file was matched against top-level commands only, and each scenario is a subcommand of `bench`.

**Fix.** A table applies to its command's subcommands, and accepts their flags. It costs nothing.

**Test.** `TestTableAppliesToSubcommands`.
