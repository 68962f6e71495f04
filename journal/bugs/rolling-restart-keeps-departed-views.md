# A rolling restart keeps the records of departed workers' views (open)

**Found by** the tester of recorded histories. With a bound of 10 s and 27 restarts, a worker still had 347 watches 90 s after the last of 400 listings. Under load, that tester saw the slowest lookup of a restart grow from 0.3 to 11 s.

**Cause.** A new worker never saw the departure, so it keeps each such watch for a further staleness. It reports the watch to the next new home, which passes it to the next new worker.

**Not fixed.** Reports and the replies to registrations would carry the remaining lifetime, which changes the messages of a safety rule (R9).

**Test.** `TestKnownIssueRollingRestartKeepsWatchesOfDepartedViews`. It also checks that the watches expire once the restarts end.
