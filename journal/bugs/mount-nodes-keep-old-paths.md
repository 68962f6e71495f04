# The mount's nodes kept outdated paths and flags

**Found by** the testers of the mount and of the open leads, and the last two rows by earlier audits.

| Symptom | Cause | Fix | Test in `TestNamespace` |
|---|---|---|---|
| A renamed directory stayed empty, and `cp -r` of it succeeded (28 of 60) | The rename relinked the node of a removed directory, which the kernel had marked dead | Only linked nodes are relinked | `rename-above-removed-directory` |
| A directory that another client had removed stayed for ever | Every rename or unlink retained all ancestors | Only those that it has emptied, until a key appears | `directory-removed-elsewhere` |
| An open directory listed its old name | The path was copied at `opendir` | It is read at each `readdir` | `open-directory-after-rename` |
| A listing during the directory's rename was short (found while fixing the above) | It listed a half-deleted prefix | Requests under the directory wait for the rename (`barrier.go`) | `listing-during-rename` |
| `truncate("/proc/self/fd/N")` emptied the new file at the old name | It used the path of the lookup | `ESTALE` unless the path still holds that node | `TestWritePath//truncate-through-descriptor` |
| A reader got `ESTALE` after the mount renamed its file | It read the deleted source | It follows the copy | `reader-follows-rename` |
| An overwrite that queued for longer than `--timeout` got `ESTALE` | Its reservation expired between the kernel's two attempts | It lasts while the directory is busy, up to 15 minutes | `queued-overwrites` |

Each test failed before the fix, and the testers' four scripts hold. The first version of `queued-overwrites` delayed
HEADs and passed without the fix. It now queues behind slow calls of `mkdir`.

The differential test now also renames its directory with descriptors open, uses a second mount, and kills writers. Its six
workloads passed seeds 1 to 200, in both PID namespaces. Earlier runs failed on four seeds, each through an error of the test's model.

**Cost.** A removal checks whether its directory is empty: `rm` of 20 files sent 1.05 HEADs per file instead of 0.45. Requests
under a directory fail with `EIO` if its rename takes longer than `--timeout`.
