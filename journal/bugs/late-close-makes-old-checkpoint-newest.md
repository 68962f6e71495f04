# A late close made an old checkpoint the newest

**Found by** the tester of the directory times. Release 0.2.0 has it too.

**How it showed.** A program created `step-1/log` on a mount, wrote `step-2/`, and then closed the log. `ls -t` showed `step-1` as the newest, so the rotation deleted `step-2`, with no copy in the trash. A local disk kept `step-2`, as did the mount if the log was closed at once.

**Cause.** A file dates its directory by its Last-Modified, which is that of its upload. `beginOverwrite` kept the earlier time only for a file that was already stored.

**Fix.** The mount dates its own new file by its creation, as it dates its own overwrite by the replaced version. A file that is stored in the second of its creation needs no record.

**Wrong guess.** I took that for the whole fix, and the marked test held. But after a `stat` between the creation and the upload, the file's name was new in the next listing, which also advances the time.
A rotation makes such a `stat`. The hash of a directory's names now includes the mount's unstored files.

**Cost.** No request. I did not time it.

**Limit.** Other mounts, and this one after a restart, still date the directory by the upload, as [after an append](append-makes-old-checkpoint-newest.md).

**Test.** `TestOwnWrites/late-close` fails without either part.
