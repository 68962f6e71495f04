# A client skips its endpoints after most workers have left

**Found by** the tester of the [backoff](waiting-clients-take-the-ring-down.md), which introduced it. It is open.

**How it showed.** Of 32 workers, only the three in `--endpoints` remained. Then each of 16 gateways read one file. The table has the slowest read of each run.

| The other 29 workers | Now | 0.2.0 |
|---|---|---|
| Were stopped by SIGTERM, and their ports refuse | 24.3 s | 0.2 s |
| The same, but their addresses are silent | 503 after 34.8 s, in both runs | 2.7 s |
| Have just been killed, for which the manual states 3 to 16 s | 503 after 30 s; 27.5 s | 15.9; 16.5 s |

With 12 workers instead of 32, the second case took 1.5 s.

**Cause.** `refreshFromSeed` skips each seed that is a member of the client's old ring. `selectRingSource` selects members at random, and forgets a failure after 1 s.
The pause between two questions grows to 4 s, although each goes to another worker, and so does the pause between two relays. A client therefore tries only a part of a large ring within its retry timeout.

**Possible fix, not tried.** After failed questions, ask the members that are seeds first, over their existing connections.

**Test.** `TestKnownIssueClientSkipsItsSeedAfterScaleDown`. Its promise holds on 0.2.0.
