# Writes beside a shared mapping of the same page were lost

**Found by** the tester of the mount. One process changed a byte through `MAP_SHARED` while another wrote other bytes of the
page. Every call succeeded, and the store lacked up to 214 of 4,000 bytes.

**Cause.** A fault could load the page after the kernel had dropped it for a `write`, and before the mount had applied that.
Its write-back restored the old bytes.

**Fix** (`internal/cli/fuse/mapping.go`). Before a `write` changes a page that the kernel may hold, the mount keeps a snapshot
of it. A write-back applies only the bytes that differ from the snapshot.

| Failed attempt | Why |
|---|---|
| Writing through the page cache | Rejected on paper: such writes carry no lock owner, which decides which close stores |
| Invalidating the page by a notification before the reply | It lost no write, but waits in the kernel for the mount's own replies. After SIGKILL, 4 of 8 mounts never exited. |

The mapping shows a racing write once the kernel drops the page again. On the tested kernel, 7.3, it did so before `write`
returned in 3,000 of 3,000 tries. Older kernels were not tested.

**Tests.** `TestWritePath//writes-beside-mapping` failed before the fix, and `TestNamespace/kill-beside-mapping` with the
notification. The script shows 0 of 4,000.

**Cost.** A file that is both mapped and written can take twice its size in `--spool-dir`.
