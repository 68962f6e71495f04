# A mount destroyed dropped content, and logged a copy in the trash

**Found by** the tester who checked the fixes of the mount's closes.

**How it showed.** Under `--no-trash`, a killed writer's content was nowhere, although the log named a `trash_path`. In a bucket with versioning, `trash restore` did not find that path.
The fix of [dropped content](mount-dropped-content-was-lost.md) had introduced this.

**Cause.** `sendToTrash` took a successful delete for a copy. A worker also deletes where it makes none.

**Fix.** The mount lists the trash for the sibling. Without an entry, it saves the content in `--spool-dir`, as after any other failure. That checks the result, so the mount needs no knowledge of the workers' settings.

**Test.** `TestDroppedContentWithoutTrash`, for both cases. It fails without the fix, and both scripts of the tester hold.

**Cost.** A listing of the trash's 16 shards for each dropped file. The exit of a killed process with ten files took 3.11, 2.74 and 3.55 s instead of 1.95, 1.89 and 1.84 s,
in alternating runs on three cores of a busy machine. A flag in the delete's reply would avoid that, but changes the native protocol. With versioning, the store also keeps the sibling as a noncurrent version.
