# `up` dropped the user's own `RINGCACHE_TLS_CA`, and then waited without a word

**Found by** the tester of the core's fixes. [An earlier fix](up-settings-from-other-sources.md) had caused it.

**How it showed.** The user exported the three TLS variables, ran `up`, sourced `cluster.env`, and ran `up` again. It printed "starting" and was not ready after 90 s.

**Cause.** `up` unset a variable that equals its copy in `cluster.env`, and that copy had been made from the user's value. The workers kept their certificate and lost its authority.
They logged why they could not join, but `up` showed a log only when a process exited.

**Fix.** Such a value still applies if the workers have a certificate and no other `--tls-ca`. Every 20 s, `up` prints the last two log lines of each process that is not ready.

**Rejected.** Writing no copy for a value that came from the environment. The shell that sources `cluster.env` need not be the one that ran `up`.

**Tests.** `TestUpKeepsAuthorityThatUserExported` and `TestUpLogsCauseOfUnreadyWorker` failed without the fix. The tester's script and the four cases of the earlier fix pass.

**Cost.** Workers whose certificate is trusted by the system's roots inherit an earlier cluster's authority, unless it is unset or `--tls-ca` is set to the empty string.
