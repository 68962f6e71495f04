# Deleting a mapped checkpoint killed its reader

**Found by** the tester who used the system as a new user.

**How it showed.** A job loaded a checkpoint of 256 MiB with `mmap=True`, deleted it on the same mount as a rotation does, and got `SIGBUS` at its first use of the tensors.

**Cause.** Before an `unlink` or a rename over a file, the mount downloaded it only for its writers.

**Fix.** It also downloads each version that a read-only open has, once, and serves those opens from that copy until they end. A RELEASE can arrive after the `unlink` that follows
its `close`, so the download stops with its last reader. For the same reason the mount cannot refuse with `EBUSY`: that would sometimes fail `cat f; rm f`. It cannot tell a mapping from a plain descriptor either.

**Test.** `TestReadersOutliveRemovalOnTheirMount`, for an `unlink`, a rename over the file, and an `unlink` after a rename. All three fail without the fix. The tester's script holds.

**Cost.** The removal waits for the download, under the kernel's lock on the directory. For a cached, open file of 128 MiB it took 0.19, 0.19 and 0.21 s, against 0.10 s after a `close`.

**Limits.** If the download fails, or the file exceeds half of the free `--spool-dir`, the mount logs that and removes the file: a full disk would fail the files that are being written.
Its readers can then get `ESTALE` or `SIGBUS`, as they can after another client's delete.
