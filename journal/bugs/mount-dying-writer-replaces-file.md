# A writer that crashed or was killed emptied a file on the mount

**Found by** the tester of the mount. A process that died of SIGSEGV, SIGABRT, SIGBUS or SIGQUIT before its first write
emptied the stored file (60 of 60). One that had opened a new path and was killed emptied what another mount had stored
there meanwhile (30 of 30).

**Cause.** The only evidence of a death was an INTERRUPT, which the kernel does not send once the signal has been dequeued.
And the mount waited for it only if the version at the open had bytes.

**Fix** (`internal/cli/fuse/close.go`, `processes.go`). The FLUSH reads the closer's exit code from `/proc`. The close of
a killed process stores no empty file over bytes, and nothing without a condition. It also discards an overwrite that has
not been closed or synced since its `O_TRUNC`, so a half-written checkpoint no longer replaces a complete one. The exit
of a child that only inherited the descriptor does not store it either. This first fix also discarded the files of live
processes: see [its correction](mount-kill-discards-live-file.md).

`PF_SIGNALED` was the suggested evidence and was not used: the other threads of a process that exits normally are ended by
a signal too, and any of them may send the FLUSH. Discarding everything from a killed writer was rejected, since
`command > log` must keep its output after Ctrl-C. The shell's close of a duplicate marks that case.

**What remains.** From another PID namespace, a crash and a normal exit send identical requests, and INTERRUPT also follows
harmless signals, so it cannot justify discarding written bytes. `crashed-writer` and `killed-overwriter` are expected
failures there, in `TestKnownIssuesOfMount`. A program that fails and exits by itself, and a killed `command > file`, store their partial file. A mount
without root could not be run on the test machine.

**Tests.** `TestWritePath//crashed-writer`, `killed-creator` and `killed-overwriter` failed before the fix.
`killed-command` guards the exception, and the differential test has a workload that kills writers. The tester's
scripts show 0 of 20 and 0 of 10.

**Cost.** One read of `/proc/PID/status` for each open for writing and each close that stores. A program that reopens its
log with `O_TRUNC` itself, never syncs it and is killed leaves the previous log.

## Why a sidecar cannot tell

A FLUSH has the handle, the lock owner and the caller's user, group and PID, which is 0 outside the mount's namespace. `open(f, O_TRUNC)`, a `write` and `exit(0)` send the same requests as the same
calls and a crash, and the first must store the file. Discarding in doubt would discard the output of every program that leaves its descriptors to its exit, and of every `close`.
After SIGKILL an INTERRUPT follows the FLUSH, but so it does when a live closer gets any signal, or when another thread calls `exit`. Discarding on it would lose complete files at random.
