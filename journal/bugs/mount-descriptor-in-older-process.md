# A descriptor that is passed to an older process did not keep a file from being emptied (partly open)

**Found by** the tester of the connectors, 3 of 3 times. A program opens a file with `O_TRUNC`, passes the descriptor over a Unix socket to a server that started earlier, and closes its own.
The store holds 0 bytes from then on, and keeps them if the server is killed. `64f86ac` kept the previous version.

**Cause.** [The search for other holders](mount-emptying-replaces-later-write.md) skips processes that are older than the open, so that close counts as the last.

**Failed attempt.** If the closer had a socket, the mount also read the descriptor links of every process. That passed the test of this bug. But with about 2,000 descriptors on a busy host,
`emptying-and-later-write` took 2.5 s instead of 0.5 s and `failed-emptying` 0.6 s instead of 0.3 s. A search that exceeds 1 s makes an ordinary emptying follow its `close`, with an unreported
failure. That put plain use at risk, and was undone.

**Fix** (`hasReceiver` in `internal/cli/fuse/processes.go`). A separate search covers processes of any age, with one `statx` for each of at most 16,384 descriptors, from the process IDs nearest to the opener's.
Unlike the failed attempt it acts only on what it finds: after a timeout or a refusal, the close still counts as the last. It matches the mount's device too, and is skipped while the file has another open for
writing. Otherwise `: > log` beside a logger would be stored after its `close`.

**Tests.** `TestNamespace/descriptor-in-older-process` failed before the fix, and the tester's script holds. `emptying-beside-older-writer` guards the logger's case.

**Cost.** On a busy host with 3,500 descriptors, the medians of three alternating runs of 15 for `open(f, "w").close()` went from 94 to 97 ms to 116 to 135 ms. `echo y > f`, which makes no such search, took
74 to 84 ms before and 77 to 79 ms after.

**Still open.** A descriptor that is in a socket's queue during the whole search is in no process. `/proc` shows only a count for each socket (`scm_fds`), not the file, so any unread descriptor on the host would defer every
emptying. Storing every emptying at the release, as `64f86ac` did, is [the worse bug](mount-emptying-replaces-later-write.md). `TestKnownIssuesOfMount/descriptor-in-socket-queue` shows it.

**A bug of the fix.** The tester of these fixes emptied files from 24 processes on a host with 16,000 descriptors. The searches took so much CPU time that the others timed out, and closes returned before their uploads.
Only one such search now runs at a time, and a close that has waited 100 ms goes without. `TestOnlyOneReceiverSearchRunsAtATime` fails without that limit.
