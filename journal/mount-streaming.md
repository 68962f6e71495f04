# Checkpoints that stream on the mount

A file was spooled whole and uploaded at its close, so a save took the sum of both times.

These are writes in 1 MiB calls, with the store on tmpfs. The writer, the mount, one worker and the store shared three busy cores, so CPU time is the limit, and the builds ran at different loads.

| | Direct, GB/s | Mount, GB/s | Share | `close`, s |
|---|---|---|---|---|
| 8dba8e2, 768 MiB | 0.58, 0.51, 0.25 | 0.15, 0.14, 0.18 | 26%, 27%, 72% | 2.2, 4.1, 3.0 |
| Now, 512 MiB | 0.62, 0.62, 0.59 | 0.33, 0.38, 0.38 | 53%, 61%, 64% | 0.6, 0.2, 0.3 |
| With TLS | 0.54, 0.54, 0.55 | 0.27, 0.30, 0.35 | 50%, 56%, 64% | 0.4, 0.2, 0.5 |
| An overwrite, without and with TLS | | 0.24; 0.22 | | 1.2; 1.1 |

The mount takes 1.4 CPU-seconds per GB. **The goal, 80% for 4 GiB with four cores on each side, is unmeasured:** my one run on an idle machine lost its writes to a bug in the script.

## Design

Each full part of a new or truncated file is sent from the spool at once (`stream.go`). The close machine is untouched: it decides as before whether and under which conditions to store, and only the last step, `sendContentLocked`,
completes the streamed upload instead of starting one. Whatever makes the stream unusable leads to the earlier upload of the whole spool.

| Question | Decision |
|---|---|
| Drop the spool for stored parts? | No. S3 cannot return a part of an unfinished upload, so a seek back (`numpy.savez`), a read, and the restart after a 409 or a lifecycle rule would all lose the file. |
| Send from memory, and write the spool in the background? | Not built. A writer would then wait for the cluster, or need 256 MiB. Senders that read the spool need no buffer, and an outage never blocks a `write`. |
| `O_DIRECT` for the spool? | Rejected on paper: a cloud disk would become the limit, where the page cache now absorbs a file that is deleted before its write-back. |
| A part that changes | It loses its ETag, and is sent again only at the close. A random writer so sends at most twice its bytes. |

Two additions to the design:

- **S3 can let the upload that started last win.** A stream is open for much longer than an upload was, so the close first asks the store whether the path has changed since the stream began, and if so uploads again. That costs one HEAD.
- **S3 dates an object from the start of its upload.** A log that grew for days would seem old at its close, and a cleanup by age could delete it. A stream older than 5 minutes plus its bytes at 10 MiB/s is not used.

## The copy to the trash

An upload whose options ask for a copy is now created at the path's owner, which starts that copy. The completion judges the version that it finds, as before, and the trash reuses a copy of the same version that is running or under
10 minutes old. So the early copy can only save time. Its cost is a copy that an `fsync` or a kill would have spared.

## A wrong guess

I first sent a failed part again only if it had failed before the close. `TestStreaming/lost-upload` then failed once: a refusal that was on its way during the close failed it. Now only an outage, whose retries have used up the time, does.

## Left

An append, a change in place, and the earlier parts of a file after its `fsync` are still uploaded at the close. A killed mount leaves its parts to a lifecycle rule.
