# A virtual machine that was resumed with its clock stopped showed old versions

**Found** as a stated assumption of the manual. Only the simulator has shown it: no virtual machine was available.

**Cause.** Leases and ages are measured on `CLOCK_BOOTTIME`, which some hypervisors stop with the machine.

**Fix.** Each clock reading also reads the wall clock. If that has stepped forward by over 100 ms, the incarnation has no lease from that
reading on, and ends before its next event (S11). This is for Linux only.

**Rejected.** Adding the step to the worker's clock would expire its leases and entries more cheaply. But after a step without a pause, its
grants as a witness would end before their holders' leases, and the wall clock would become a safety assumption.

**Tests.** `TestScriptResumedMachineShowsNoOldVersion` and `TestScriptStepOfWallClockCostsOneRestart`, with the mutations of S11, and
`TestOnlyForwardStepsOfWallClockAreCounted`. No test steps a real clock.

**Cost.** A forward step costs what a restart of the worker does, and a store lease if all workers step together. Each clock reading has a
call of `time.Now`, and each batch of events one more reading. Neither was measured.

**Open.** While both clocks stay behind, a pause and no pause give equal readings. Only a round trip after each request's arrival would tell
them apart, which would end cached answers. `TestKnownIssueResumedMachineWithBothClocksStopped` shows it.

A second reading confirmed that. A hit reads only the worker's memory and clocks, and the pause can fall between any check and the reply. A request's
own timestamp would help only with synchronized clocks, which no promise assumes. A hypervisor's generation ID is meant for snapshots and copies, not for a pause.
