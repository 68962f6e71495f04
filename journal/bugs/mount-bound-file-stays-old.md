# A file that a container got by `subPath` kept its first version

**Found by** the tester of the operator's tools. `cat` and `stat` showed the old version after an overwrite or a delete, even on a strict volume.

**Cause.** Only a lookup compared the version, and the kernel sends none for the root of a bind mount.

**Fix.** Every read-only open compares it too, and gives `ESTALE`. The tester proposed to skip that just after a lookup, but no time shows that the lookup was this call's.
The kernel repeats an open only once, so two comparisons could fail the open of a file that is overwritten often. A second attempt whose lookup began after the first one's refusal is therefore not compared.

**Tests.** `TestRepliesFollowTheCurrentState/bound-file` failed without the fix. `open-beside-overwrites` opens a file during 1,000 overwrites.

**Cost.** The review's trial had put it within the noise, which was wrong for small files. The median of an open, read and close of 100 cached bytes rose from 369 to 384 µs to 430 to 507 µs, in three alternating runs on a loaded machine.
A strict mount sends two HEADs for each open instead of one. An open of `/proc/PID/fd/N` is the same request, so it now fails too once that version is replaced or deleted.

**Open.** `stat` of the bound file stays old (`TestKnownIssuesOfSharing/stat-of-bound-file`). While the file is open, an `fstat` sends the same request and must get the old version. A check for the other times would end the kernel's caching
of attributes, and was not tried.
