# A large PUT with a false condition got 503 instead of 412

**Found by** the tester of the data path, on versitygw: 22 of 30 times.

**Cause.** The store rejects early and closes, and the reset overtakes its response. Only the worker's own first guess was handled.

**Fix.** After any other interrupted upload, a HEAD decides whether the condition is false. It costs that HEAD.

**Test.** `TestInterruptedUploadReportsAFalseConditionOfTheClient`, which failed before. The script now has 0 of 30.
