# SIGTERM and `drain` failed long writes

**Found by** the testers of the operator's tools and of the data path.

**How it showed.** A PUT that needed over 20 s more failed with 503 when its worker restarted. `drain` reported that the worker could be
stopped while the PUT still ran.

**Cause.** Each step of the drain had 20 s, and the last step's result replaced the others' errors. The S3 endpoint cut its requests off too.

**Fix.** After 20 s the worker leaves the ring as before, but its accepted requests continue. The exit and `drain` wait 15 minutes for them, and
`drain` fails if that is not enough. Waiting inside the ring would turn a supervisor's SIGKILL into a crash. The first version also let the last
worker leave, whose write was then stored and failed its sync; that one now waits inside the ring.

**Tests.** `TestDrainAndSignalFinishLongWrites` and `TestLastWorkerFinishesLongWrite` failed without the fix. The testers' scripts hold.

**Cost.** A slow client, a downloading one too, can delay an exit by 15 minutes. The stop timeouts in `deploy/` are now 16 minutes.

**What remains.** [cluster-stop-fails-long-writes.md](cluster-stop-fails-long-writes.md) has the case of several workers that stop together.
