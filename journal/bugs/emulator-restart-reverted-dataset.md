# `up` undid a replaced dataset when it restarted the emulator

**Found by** the tester of the operator's tools.

**Cause.** Each restart repeated the `--dataset` flags of the first start, which replaced what `POST /_emulator/datasets` had stored.

**Fix.** The flags are dropped once the emulator has been ready. It costs nothing.

**Test.** `TestEmulatorRestartKeepsAReplacedDataset`.
