# Reads were refused long after an audit's throttling (no stuck state)

**Found by** `go run ./test/audit -scenario overload`. In a rerun on three cores, 5,579 native reads failed from 8 to 38 s after the throttling, nearly all refused by admission.

**Wrong guess.** That an overload of workers without spare CPU sustains itself.

**Cause.** The load had not ended. The audit's writers exceed three cores, which they share with the workers and the emulator. They also keep to a schedule,
so after a fault they send every step that they have missed, up to 2,000 at once for each prefix.

These runs had four workers on three cores, and left out `programs/`. The fault was 22 s of throttling, in which two workers were killed.

| Load | Fault | Failed native reads | Admission |
|---|---|---|---|
| The audit's | None, for 40 s | 3,160 | At most 3% of the cores was idle, and the store throttled nothing. Direct writes to the emulator took up to 4.7 s |
| Writers of `excess0/` and `excess1/` at half of their rate | Yes | None before it; 1,146 from 10 s after it | The last refusal came about 21 s after the throttling, and none in the next 30 s |
| The same, but missed steps are not made up | Yes | None before it; none from 10 s after it | No call waited at the observed worker from 6 s after the throttling, with under 12% of the cores idle |

The last run had five failed S3 writes in its final phase, when no worker refused or shed a call. The audit does not list errors by phase, so their kind is unknown.

**No fix.** The code and the audit are unchanged. Each row is one run. An overload that exhausts the CPU still
[loses useful throughput](admission-stays-at-its-minimum.md), which is a known issue.
