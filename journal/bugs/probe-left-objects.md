# The start-up probe left objects on MinIO

**Found by** a CI run, in which a test of listings on MinIO saw an object of the probe.

**Cause.** A DELETE of the probe's cleanup went out on a connection that MinIO was closing, probably after one of the probe's rejected uploads, and was not repeated. 333 probes had 10 such failures.

**Fix.** The cleanup repeats a DELETE after a transient error, within its timeout. The test of listings is unchanged.

**Test.** `TestProbeRepeatsALostDeleteOfItsObject` failed without the fix.

**Cost.** A store that fails every DELETE delays the start by the retries, at most 5 s for each attempt of a check.
