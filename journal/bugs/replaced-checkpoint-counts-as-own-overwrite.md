# Another client's new checkpoint counts as the mount's own overwrite

Lost data. Release 0.2.0 does not have it. Found by the tester of the directory times.

**How it showed.** A mount overwrote `step-1/model/config`. Another client deleted `step-1/` and wrote a new checkpoint there, with the same `config` and new weights. `ls -t` on the mount showed it as the oldest, so the rotation deleted it, with no copy in the trash. Without the overwrite, or with a `stat` of the directory after it, the rotation kept it.

**Cause.** A subdirectory is dated by its first key. `ownOverwrite.writtenAt` is 0 until the first `stat`, so `dateFileLocked` takes any later version with that ETag for the mount's own.

**Fix.** The end of the upload bounds it, by the host's clock, which costs no request. If that clock lags, the mount's own overwrite can advance the time, as it does on other mounts.
If it leads, or within the upload's last second, another client's equal bytes can still count as the mount's own.

**Test.** `TestOwnWrites/replacement-after-own-overwrite` was the tester's marked test, and is now an assertion.
