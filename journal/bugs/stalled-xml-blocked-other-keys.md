# Stalled XML bodies blocked every other access key

**Found by** the tester of the S3 endpoint. A read-only key sent 48 heads of DeleteObjects without a body, and another key's request got no
response in 75 s.

**Cause.** The declared size was taken from one budget before a byte had arrived, and the wait had no limit.

**Fix.** An access key holds at most a quarter of the budget, and a request that has waited 15 s gets `SlowDown`.

**Rejected.** Charging bytes as they arrive makes requests wait while they hold memory. Requiring a write grant leaves the same fault to any writer.

**Test.** `TestStalledDocumentsBlockOnlyTheirAccessKey` failed without the share. The tester's script holds.

**Cost.** One key has at most 16 MiB of such bodies in progress at an endpoint. Four stalled keys together can still take the budget.
