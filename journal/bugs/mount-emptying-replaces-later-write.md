# The mount stored an emptied file after its close, over a later write

**Found by** the tester of the mount. After `open(f, "wb").close()` had returned, a PUT through the cache was acknowledged
and then replaced by 0 bytes, in 85 of 220 tries. A failure of that late upload was only logged.

**Cause.** FUSE does not say which close is the last, so the empty file waited for RELEASE, which Linux sends after `close`
has returned. The upload there had no condition.

**Fix** (`internal/cli/fuse/close.go`, `processes.go`). The FLUSH searches `/proc` for another descriptor of the open: in
the opener, the closer and every process started since. If there is none, it stores the file and returns the result.
Otherwise it syncs the path and binds the emptying to the version that it finds. A later close or the RELEASE replaces
only that version, so the truncation counts as made at the first close. No RELEASE uploads without a condition.

| Considered | Why not |
|---|---|
| A condition on the version at the open | An earlier direct write that the cache has not found would silently cancel `: > f` |
| Storing at every FLUSH that has no evidence | From another PID namespace, any subprocess would empty the file |
| Reading `/proc/PID/stat` of every closer | The kernel can block that during `execve`, which may be waiting for this FLUSH. The mount reads `status` first, and bounds the search to 1 s. |

**What remains.** For a closer in another PID namespace, the last close and that of a duplicate send identical requests.
The emptying then still follows `close`, its failure is only logged, and a write of the same bytes within the same second
is not told from the bound version. `munmap` likewise returns no error, so changes to a mapping after the last close can fail
unreported. `TestKnownIssuesOfMount` has both, as `failed-emptying` and `mapping-after-close`.

**Tests.** `TestWritePath//emptying-and-later-write`, `failed-emptying` and `emptying-beside-holder` failed before the fix.
The tester's script now shows 0 of 160.

**Cost.** One more HEAD for each shell overwrite, in place of a wait of 20 ms. On the emulator, on a loaded machine, one
run of 20: `echo b > f` went from 73 to 94 ms, and `: > f` from 69 to 130 ms.

## Uploads after the last close

Those two uploads were given up after three attempts in 0.2 s, although no caller could learn of it. The release now repeats them for `--timeout`, still only over their base, and keeps the
file's locks meanwhile. `TestWritePath//outage-after-close` failed without that, for a mapping and for an emptying in a sidecar.

A longer outage or a permanent refusal still loses the change, and cannot be reported. `munmap` has no error for a failed write-back, and Linux does not wait for the reply to a RELEASE.
Refusing in doubt means refusing every writable shared mapping, which SQLite and numpy need. For the emptying it means storing or failing at the close of any duplicate, so
that every shell's `command > file` would empty the file before the command starts.

The test also showed that a new open could take over the `flock` of one whose release was still uploading. The kernel names the owner of a `flock` by the address of the open, and had
reused it. The mount now uses the handle. The test failed in 8 of 10 runs before that.

## A search that ends in doubt (open)

The tester of the mount's last fixes emptied files from 40 processes on 3 cores. After 5 to 25 of 240 closes the store still had the previous bytes, because a search of `/proc` that exceeds 1 s counts as finding a holder.
Another open of the file in the same process and mode does too. Storing in doubt would empty the file under a live duplicate, and failing in doubt would fail correct programs, so neither was built.
`TestKnownIssuesOfMount/emptying-in-doubt` shows it with the other open.

Counting the descriptors against the opens does not decide it. A process has the opens A and B, and closes a descriptor of A:

| Must store the empty file | Must keep the stored bytes |
|---|---|
| That was the last descriptor of A, and B has one | A has a duplicate, and another thread has closed B, whose FLUSH the mount has not read yet |

In both, the mount has received the same requests, and `/proc` shows one descriptor with the same inode, flags and offset.
