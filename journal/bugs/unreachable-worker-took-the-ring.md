# A worker that nobody could reach took the ring

**Found by** the tester of the operator's tools.

**How it showed.** A fourth worker had a wrong `--advertise-host`, and stayed out without a message. During a restart of the other three,
it started a ring of its own. The three then stayed `joining` until it was stopped.

**Cause.** A joiner that gets no answer opens a liveness probe, and stays out if a member closes it. The unreachable worker closed every probe.

**Fix.** A joiner whose probe is closed while no message reaches it logs the likely causes. If it later becomes a member, it leaves probes open until a message
arrives, so the next joiner replaces it. It yields once per closed probe, so two such workers do not replace each other without end.

**Rejected.** Keeping it from starting a ring, as after a refusal for its settings, would leave no ring if the fault was that of the former members.
Letting every member that has never had a message yield would give the ring of a single worker to any joiner that is cut off.

**Tests.** `TestScriptUnreachableWorkerYieldsTheRing` failed without the fix. `TestScriptWorkersThatCannotReachEachOtherLeaveTheRingToOne` guards the other side.
The tester's script holds.

**Cost.** If the unreachable worker has taken the ring, the others serve 15.6 to 15.8 s after their start in the simulator, instead of 12 s.

**Limit.** If it is the first worker to start, it has never been refused, and keeps the ring. For it, that looks like a joiner that is cut off. The others now log
that the ring's workers do not answer (`TestKnownIssueUnreachableFirstWorkerKeepsTheRing`).
