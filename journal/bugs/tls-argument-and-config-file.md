# Python's tls=False did not override tls-ca in a configuration file

**Found by** the developer who fixed the same for the environment variable.

**How it showed.** `Client(tls=False)` still loaded the authority.

**Cause.** The argument emptied the environment variable, and an empty variable counts as unset.

**Fix.** The sidecar gets an empty `--tls-ca`.

**Tests.** `test_tls_argument_overrides_an_authority_in_the_configuration_file` failed without the fix.

**Cost.** None.
