# A kill drops a log, and publishes the output of dd

**Found by** the tester who checked the fixes of the mount's closes.

**How it showed.** LevelDB, killed after 100 writes without sync, reopened with none, and `job | tee log` left no file after Ctrl-C. The bytes were in the trash. Release 0.2.0 stored them.
In the other direction, a killed `dd of=new` still publishes its partial file, as in 0.2.0.

**Both are open.** Each has the same calls as a program that needs the opposite result:

| Calls before the kill | Needs the file stored | Needs the file absent | The mount |
|---|---|---|---|
| `open(O_WRONLY\|O_CREAT\|O_TRUNC)`, `write` | LevelDB's log, `tee` | A checkpoint that is written with `open(path, "wb")` | Drops it |
| The same `open`, `dup2` to descriptor 1, `close` of the first, `write` | A script after `exec > log` | `dd of=image` | Stores it |

**Rules that I considered, and did not build.**

- The signal: SIGINT and SIGPIPE also end a checkpoint's writer, and SIGKILL ends LevelDB.
- An `exec` between the open and the write: that separates `command > file` from `dd`, but a script that redirects its own output has none, and would lose its log.
- The file's or the program's name, a lock in the directory, or the size of the writes: each is a guess about intent.
- Undoing [the fix](mount-killed-writer-publishes-new-file.md): every host would again read a partial checkpoint as a complete one. A dropped log is in the trash, and the mount's log names it.

**Tests.** `TestKnownIssuesOfDroppedContent/write-ahead-log` and `killed-dd` are marked as expected to fail, and both show their bug. The manual names the three programs.
