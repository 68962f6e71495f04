# Every directory on a mount had the time of the mount's start (partly open)

**Found by** the tester of the clients. `find -type d -mmin +N -exec rm -r` deleted a directory that had just been made. Python's `import` and git's untracked cache missed new files.

**Cause.** The store has no time for a directory, and the mount reported a constant.

**Fix** (`internal/cli/fuse/directorytimes.go`). The mount records when it creates a directory, or adds, removes or renames one of its entries. The record outlives the kernel's inode.

| Considered, not built | Why not |
|---|---|
| The current time | Python would list a directory at every import |
| The time of the first lookup, or one that advances every 30 s | An old checkpoint can then look newer than the last one, which a rotation by time would delete |
| The newest Last-Modified under the directory | Every `stat` would take a whole listing, and a deletion leaves no time |

**Test.** `TestNamespace/directory-times` failed before the fix.

**Cost.** The times of up to 131,072 directories, in memory.

**Still open.** Another client's changes do not advance the time. `TestKnownIssuesOfMount/directory-changed-elsewhere` shows it.

**Failed attempt.** A prototype listed a directory at each `stat`, and took the newest Last-Modified of its files. The time then advanced for another client's new file, but not for a deletion or a new subdirectory, and
wrongly for an overwrite. In one run on the emulator, on a busy machine, the first `stat` of a directory of 40,000 files took 3.3 s instead of 0.07 s, and later ones 17 to 33 ms instead of under 1 ms.
No listing can find every change: a directory from which a file was just deleted leaves the same keys and times in the store as one that never had it.

**A bug of the fix.** The tester of these fixes found that a rename reset the times of subdirectories, or gave them those of removed ones. They now move with it, which the same test checks.

**Later.** [mount-lookups.md](../mount-lookups.md) has what replaced this state.
