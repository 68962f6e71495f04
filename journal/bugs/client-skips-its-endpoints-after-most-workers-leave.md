# A client skips its endpoints after most workers have left

**Found by** the tester of the [backoff](waiting-clients-take-the-ring-down.md), which introduced it.

**How it showed.** Of 32 workers, only the three in `--endpoints` remained. Then each of 16 gateways read one file. The table has the slowest read of each run.

| The other 29 workers | With the backoff | 0.2.0 |
|---|---|---|
| Were stopped by SIGTERM, and their ports refuse | 24.3 s | 0.2 s |
| The same, but their addresses are silent | 503 after 34.8 s, in both runs | 2.7 s |
| Have just been killed, for which the manual states 3 to 16 s | 503 after 30 s; 27.5 s | 15.9; 16.5 s |

With 12 workers instead of 32, the second case took 1.5 s.

**Cause.** `refreshFromSeed` skips each seed that is a member of the client's old ring. `selectRingSource` selects members at random, and forgets a failure after 1 s.
The pause between two questions grows to 4 s, although each goes to another worker, and so does the pause between two relays. A client therefore tries only a part of a large ring within its retry timeout.

**Fix.** After two failed questions the client asks a seed even if that is a member, over its existing connection, so it takes no handshake. Those questions keep their backoff from 1 to 4 s.
In one run each, the first case then took 0.1 s, and the third 16.4 s. A client whose endpoints have mostly left too still searches at that pace.

**Test.** `TestClientAsksItsSeedAfterScaleDown` was the tester's marked test.
