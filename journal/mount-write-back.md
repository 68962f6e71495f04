# A rename writes mappings back first

**Problem (W11).** The kernel writes no dirty page back for a RENAME, so a `numpy.memmap` that was renamed without `flush` was published as zeros.
[The bug's entry](bugs/mount-rename-omits-dirty-mapping.md) has the two notifications that were tried and dropped.

**Chosen.** An open without `FOPEN_KEEP_CACHE` writes the inode's pages back and waits. One child process per rename opens every mapped file under the source. The mount cannot make that open itself:
killed meanwhile, it would wait for its own reply. With 32 MiB of dirty pages, a rename took 1.35 s, and 1.43 s in a sidecar, upload included.

| Detail | Reason |
|---|---|
| `/dev/fuse` gets close-on-exec | Without it, `kill-during-write-back` hangs. My first version of that test passed either way: it held a HEAD that the cache answered. |
| A mapped overwrite is visible to lookups | The rename holds the directory's lock, so the child needs the dentry that the rename's own lookup has left. The prototype cleared `isHidden` for that, which also let a kill store the partial file. Visibility is now separate from `truncationUnclosed`. |
| Read-only opens get `FOPEN_NOFLUSH` | A FLUSH takes the inode's lock, which the rename holds. With that, the child's exit is the report, and the prototype's pipe is needless. |
| The child compares the device | After a lazy unmount the name leads elsewhere, and the open would succeed without effect. The rename gives `EBUSY` (`rename-without-write-back`). |

**Not built.** Answering the first RENAME with `ESTALE`, and making the file visible only then. The kernel repeats a rename once, and both lookups are under the same lock.

**Limit, by reading.** When a directory moves to another parent, the kernel locks it too. If the dentry of a mapped file in it is outdated, the child waits for that lock, and the rename gives `EBUSY` after `--timeout`. Tested only on Linux 7.3.
