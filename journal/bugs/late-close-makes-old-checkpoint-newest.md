# A late close makes an old checkpoint the newest

Open. Lost data. Release 0.2.0 has it too. Found by the tester of the directory times.

**How it showed.** A program created `step-1/log` on a mount, wrote `step-2/`, and then closed the log. `ls -t` showed `step-1` as the newest, so the rotation deleted `step-2`, with no copy in the trash. A local disk kept `step-2`, as did the mount if the log was closed at once.

**Cause.** A file dates its directory by its Last-Modified, which is that of its upload. `beginOverwrite` keeps the earlier time only for a file that was already stored.

**Test.** `TestKnownIssuesOfOwnWrites/late-close`.
