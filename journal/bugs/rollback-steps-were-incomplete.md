# The rollback failed with a shared configuration file, and had no step for `up`

**Found by** the tester of the operator's tools, who ran the changelog's steps.

**How it showed.** With `allow-unconditional-writes` in a file that gateways and the CLI read too, those of `64f86ac` exited with "unknown key", during the upgrade and in the rollback's first step.
`up` of `64f86ac` waited without a message in a data directory that this release had used.

**Cause.** Every command checks all tables of its file, and the steps removed the key only after the clients' rollback. They also deleted `ring.json` after the workers had stopped, but `up` stops its store with them.

**Fix.** The upgrade keeps the key out of such files, and the rollback removes it first. For `up`, it starts the emulator alone.

**Test.** None in CI, since the fix is in the changelog. The steps were run against `64f86ac`: the gateway and the workers came back, and `up` was ready after 12 s with an object that this release had written.

**Cost.** None.
