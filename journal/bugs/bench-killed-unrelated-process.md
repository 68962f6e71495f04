# `bench worker-death` killed an unrelated process

**Found by** the tester of restores, with an outdated `RINGCACHE_WORKER_PIDS`.

**Cause.** The last ID got the signal unchecked.

**Fix.** Just before the signal, `ps` must show the `worker` subcommand. A worker of another cluster that has reused the ID would still pass.

**Test.** `TestFaultSparesAProcessThatIsNoWorker`. **Cost.** The scenario needs `ps`.
