# A SQLite reader on another mount rolls back a commit

**Found by** the tester who [checked the SQLite claim](check-of-sqlite-claims-and-background-closes.md). It is fixed, except for a reader with `vfs=unix-excl`. 0.2.0 has it too.

**How it showed.** A writer had `journal_mode=DELETE` and `synchronous=FULL`, and the store delayed its DELETE of the journal. A SELECT on another mount began meanwhile, and its upload followed that DELETE. The commit succeeded, and its row was gone.
The manual advises this mode for readers on many hosts. Without the delays, none of about 120 commits beside two readers was lost.

**Cause.** Locks do not reach other mounts, so the reader sees a journal without a reserved lock, and plays it back as a hot one. That takes no claim: only the write of a journal's header does.

**Fix.** SQLite goes from its shared lock to the exclusive one without the reserved byte only for such a recovery. That lock now takes the claim until the unlock (`isRecoveryLock`), so the reader waits, and then returns the row.

**Cost.** A reader that finds the journal of a running transaction needs a busy timeout. The recovery after a mount's crash waits until its claim expires, for up to 20 s.

**Still open.** `vfs=unix-excl` takes its only lock before it looks for a journal, so no lock identifies its recovery. A claim at that lock would last for the whole connection, and was not tried.

**Tests.** `TestTransactionsWithRollbackJournal/live-journal`, and the marked `TestKnownIssuesOfSQLiteClaims/unix-excl-reader`.
