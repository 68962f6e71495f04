# A killed writer's exit waited for the upload of each new file

**Found by** the tester who [checked the storing of killed writers' files](check-of-mount-claims-and-killed-writers.md). 0.2.0 has it too.

**How it showed.** A process with five new files got SIGKILL while the store held their PUTs. With `--timeout=2s`, it had not exited after 120 s: each file took 60 s.
While the mount dropped such files, it exited after 2.6 s. Without the fault it takes 0.3 s.

**Cause.** `executeCloseLocked` bounded only `actionDiscard` by the exit's deadline. `actionStoreAfterKill`, which new files take again, had no deadline.
`TestDroppedContent/exit-in-outage` had covered these files, and was changed to commit markers.

**Fix.** `Flush` bounds every close of a killed process, with its wait for the path's lock, by the exit's deadline. The close then continues alone, and the RELEASE and the end of a WAL claim wait for it.
The tester's process now exits after 2.0 s, and all five files are stored once the store answers.

**Not chosen.** Cancelling the upload at the deadline would give it an unknown outcome, and move a log to the trash that a short outage only delays.

**Cost.** After an exit that has reached its deadline, other mounts see the files only when their uploads end. A process that is killed inside its own `close` or `fsync` still waits for that upload.

**Test.** `TestDroppedContent/exit-with-held-new-files`. It has the bound of the marked test, and also requires the stored bytes.
