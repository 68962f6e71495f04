# A backward step of the wall clock turns a write through the cache into a 412 (open)

**Found by** the tester who checked recorded requests against the promises.

**How it showed.** A gateway's clock was 60 s ahead during a read, and was then corrected. Another client overwrote the file through the cache, and the reader's delete got 412, in 6 of 6 cases. Nothing is lost.

**Cause.** The read guard's records have wall times, because they are compared with Last-Modified. The age of the read is computed from them too, so the owner is asked about too short a period, and finds no write in it.

**No fix was built.**

| Option | Verdict |
|---|---|
| Ask about all 15 minutes if the age is negative | Rejected on paper: an earlier write through the cache would excuse a later direct one, and an age that is positive but too small stays wrong |
| Monotonic times in the records | It would work, but a listing's times are also sent to the owner and compared with its records. A mistake in that conversion loses data, whereas this bug costs a refusal |

**Test.** `TestKnownIssueBackwardClockStepCausesRefusal` is marked as expected to fail.
