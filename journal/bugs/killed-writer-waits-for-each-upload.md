# A killed writer's exit waits for the upload of each new file

**Found by** the tester who [checked the storing of killed writers' files](check-of-mount-claims-and-killed-writers.md). It is **open**. 0.2.0 has it too.

**How it showed.** A process with five new files got SIGKILL while the store held their PUTs. With `--timeout=2s`, it had not exited after 120 s: each file took 60 s.
While the mount dropped such files, it exited after 2.6 s. Without the fault it takes 0.3 s.

**Cause.** `executeCloseLocked` bounds only `actionDiscard` by the exit's deadline. `actionStoreAfterKill`, which new files take again, has no deadline.
`TestDroppedContent/exit-in-outage` covered these files, and now covers only commit markers.

**Test.** `TestKnownIssueKilledWriterWaitsForEachUpload`.
