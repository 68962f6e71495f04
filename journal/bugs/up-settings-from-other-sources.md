# `up` misapplied configured datasets and an earlier cluster's variables

**Found by** the tester of the operator's tools.

**How it showed.** With `dataset` at the top level of the configuration file, a restart of the emulator undid an acknowledged replacement. `[emulator] dataset` lost to
the sample datasets. In a shell that had sourced the `cluster.env` of a cluster with TLS, the next `up` never became ready, or its workers failed on a deleted `AWS_CA_BUNDLE`.

**Cause.** The processes of `up` also read the file and the environment, and earlier fixes had each handled one source or one variable.

**Fix.** `up` resolves the emulator's datasets from all sources, and passes them at the first start only. An empty `--dataset` cancels the others.
`cluster.env` has a copy of each variable that `up` does not override for its processes, and `up` unsets those that still equal their copy.
Dropping the variables by name was rejected, since users may configure the workers with them.

**Tests.** `TestUpAddsConfiguredDatasetsOnlyAtItsStart` and `TestUpIgnoresVariablesOfEarlierCluster` failed without the fix. The tester's four cases hold.

**Cost.** With TLS, `cluster.env` has one or two more variables.
