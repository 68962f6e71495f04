# A rename on the mount publishes a file without the changes to its mapping (open)

**Found by** the tester of the mount, in 2 of 2 runs. A job fills a `numpy.memmap` under a temporary name, and renames it without `flush`. The rename
succeeds, and other clients get zeros of the full size, still after 45 s. The right bytes arrive when the job ends. `64f86ac` does the same.

**Cause.** The kernel writes no dirty page back for a RENAME, and `storeSourceLocked` (`internal/cli/fuse/rename.go`) stores what the spool has.

| Attempt | Why it was dropped |
|---|---|
| Fetching each page that `pageTracker` knows with `FUSE_NOTIFY_RETRIEVE`, and applying it as a write-back. Built. | On Linux 7.3 the script passed, as did three writers of one mapping during 82 renames. But a kernel without the patch "fuse: limit FUSE_NOTIFY_RETRIEVE to uptodate folios" (May 2026) also returns a page whose READ is pending. A fault during the rename would put uninitialized memory into the file. That follows from the patch's description: no such kernel was at hand. |
| Invalidating the inode, which writes its pages back. Not built again. | It waits for the mount's own replies, so [a mount that is killed meanwhile never exits](mount-write-beside-mapping.md) |
| Refusing the rename of a mapped file. Not built. | It fails the jobs that flush first, and those that exit right after the rename |

**Left to try.** The first attempt, only on kernels known to have that patch. It must fetch ranges instead of single pages, and leave a file clean if no byte differs.
On other kernels, a child process without `/dev/fuse` could call `sync_file_range`, if it can reach the inode while the rename holds the directory's lock.

**Test.** `TestKnownIssuesOfMount/rename-of-dirty-mapping` is marked as expected to fail. It also requires the right bytes if `fsync` precedes the rename, and after the writer's exit.

**Later.** [mount-write-back.md](../mount-write-back.md) has what replaced this state.
