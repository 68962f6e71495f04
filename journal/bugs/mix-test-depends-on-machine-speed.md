# The test of the benchmark's checker depends on the machine's speed

**Found by** runs of the tests on a deliberately slow machine, once.

**How it showed.** `TestMixDetectsEachKindOfWrongAnswer` reported that a planted wrong answer was not detected.

**Cause.** It ran the mix for 3 s. A slow machine started too few of the 900 operations to meet each kind of answer.

**Fix.** It runs until 900 operations have started, at the same rate and with the same assertions.

**Test.** With a proxy that held the first responses for 5 s, three of its seven cases failed before the change, and none after it.
