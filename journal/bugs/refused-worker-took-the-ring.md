# A worker that was refused for its settings took the ring

**Found by** the tester of the ring's fixes. A worker with another `--staleness-bound` waited beside three members. When those were
stopped for 8 s or paused, or the document was deleted, it became the only member and refused all three. Every read failed.

**Cause.** Any joiner could replace a dead, empty, missing or restored ring, and wrote its own settings. The check of settings had introduced this.

**Fix.** Once a member with other settings has answered, the process writes no document until it reads one with its own settings (S10).
The refusal passes to its later incarnations.

**Tests.** `TestScriptRefusedWorkerStartsNoRing` (crash, drain, deletion, restore) fails under the three new mutations of S10.
`TestScriptRefusedWorkerJoinsRingWithItsSettings` shows that the refusal ends. The tester's script passes with all three triggers.

**Cost.** Workers with new settings that were started beside the old ones do not take over when those stop: one must be restarted.
The error message says so. A process that starts while no member runs is still taken for a deliberate change of settings.
