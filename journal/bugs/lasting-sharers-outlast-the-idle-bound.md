# An unused cluster still sent reports after 8 staleness bounds

**Found by** a developer, in seed 30193 of the simulator at `1ab623db`. It was the only failure in 30,221 seeds. No answer was wrong.

**How it showed.** "An idle cluster sends more than polls and heartbeats": a home asked nine former sharers about a directory 16 s after its previous question, with a staleness of 2 s.

**Cause.** Since `d3299387`, a home [asked a lasting sharer only once in 8 periods](../peer-reports.md). A registration outlasts the last request, and a question in that time starts another whole interval.
The sum exceeded the 8 periods in which a cluster must become idle. Few seeds last long enough to reach that interval.

**Fix.** The longest interval is 3 periods. The simulator's bound is unchanged.

**A failed attempt:** 4 periods, in `8d490ae3`. Seed 56904 of 27,500 then failed, because a registration outlasted the last request by just over 4 periods. No bound on that time was derived, so the margin of 3 rests on the seeds.

**Cost.** With 8 workers, 0.21 calls per sharer and period instead of 0.12. At 300 workers, about 17 messages per worker and second instead of 10 (calculated), against 40 without any interval.

**Test.** `TestScriptLastingSharersAreForgottenBeforeTheClusterIsIdle` ends the requests in each phase of the interval. It fails with 8 periods.
