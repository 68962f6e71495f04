# A client that starts during a worker's restart fails

**Found by** the tester who ran ordinary training jobs.

**How it showed.** A DataLoader starts new processes in each epoch. With one endpoint, as the manual showed, the job failed with `connection refused` whenever that worker restarted, while three others served.

**Cause.** `Dial` asked each seed once, unless it was busy, although it had a retry timeout.

**Fix.** `Dial` asks each seed again, with backoff, until the retry timeout, and logs one warning. A denial or a mismatch still fails at once, when every seed has failed.
A worker used to close a connection with the wrong TLS setting silently, which looks like a restart. It now answers, so that this mistake does not cost 30 s.
The manual asks for three endpoints, because a worker that finishes long requests stays out of the ring for longer than any client waits.

**What failed.** Keeping a seed's handshake across a timeout broke `TestDialWaitsForBusySeed`, and gains little with a queue that serves the newest handshake first. Each attempt dials.

**Tests.** `TestDialWaitsForRestartingSeed` and `TestDifferentTLSSettingsAreAMismatch` fail without the fix. The tester's job continues through the restart.

**Cost.** A wrong address, or a cluster that is down, is reported after 30 s. `ringcache status` without a path does not wait, and `ringcache drain` waits 3 s.
