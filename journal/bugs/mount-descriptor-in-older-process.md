# A descriptor that is passed to an older process does not keep a file from being emptied (open)

**Found by** the tester of the connectors, 3 of 3 times. A program opens a file with `O_TRUNC`, passes the descriptor over a Unix socket to a server that started earlier, and closes its own.
The store holds 0 bytes from then on, and keeps them if the server is killed. `64f86ac` kept the previous version.

**Cause.** [The search for other holders](mount-emptying-replaces-later-write.md) skips processes that are older than the open, so that close counts as the last.

**Failed attempt.** If the closer had a socket, the mount also read the descriptor links of every process. That passed the test of this bug. But with about 2,000 descriptors on a busy host,
`emptying-and-later-write` took 2.5 s instead of 0.5 s and `failed-emptying` 0.6 s instead of 0.3 s. A search that exceeds 1 s makes an ordinary emptying follow its `close`, with an unreported
failure. That put plain use at risk, and was undone. No search finds a descriptor that has been sent and not yet received.

**Test.** `TestKnownIssuesOfMount/descriptor-in-older-process` is marked as an expected failure.
