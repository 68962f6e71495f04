# A late answer reported a change in the wrong direction

Seed 10,266 of the simulator found it. Earlier sweeps had ended at 10,000.

A file under an immutable rule was overwritten directly. Its owner asked a view server, stopped waiting, and cached the new version from a HEAD. A sync revoked that entry.
Then the view server's answer arrived with the old version, and the owner logged a second change, from the new version to the old. It also used up the entry's one comparison.
No client got that answer, because the miss had ended.

Only the answer of a miss that has not ended is compared now. The test is `TestScriptLateAnswerOfViewServerRevealsNoBrokenPromise`.

The seed also made 20 of the first 298 mutations count as not caught. Those that no early seed catches run up to 20,000 seeds, and the tool rejects a seed that fails with the rule in place.
