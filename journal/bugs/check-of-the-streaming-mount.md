# Check of the streaming mount, its reads and two fixes of lost data

The checker wrote none of these changes. All runs shared their cores with other work.

## Found and fixed

| Fault | Cause | Fix |
|---|---|---|
| **A rotation deleted the newer checkpoint without a copy** if it sorted `runs/*/step-*`, or moved its victim to another directory first. | The copy needed a sampled sibling at the time of the delete. | Stats of one depth within a minute count as one sort, and mark the directory (`comparisons.go`). A rename keeps the mark. |
| An upload stayed in the store without any fault, for 2 of 110 files. | A stream that ended during `CreateMultipartUpload` cancelled the request, and so never learned the ID. | The request outlives the stream by 5 s. Then 0 of 98. |
| A signal during a slow direct read took most of a core: 110,000 reads of `/dev/fuse` in 0.5 s. | The loop serves READ itself, so go-fuse answered the INTERRUPT with `EAGAIN`, and the kernel sent it again. | Only interrupts of waits for a lock are dispatched. |
| The mount hung at its start if it had inherited a descriptor of `/dev/fuse`. | The loop took the first one in `/proc/self/fd`. | With several, go-fuse's own loop serves. |
| A refused rename logged nothing. | `EACCES` drops the message, which names the permission. | It is logged. |

For the rotation I rejected one record for the whole mount: a job that stats its dataset once would copy every later checkpoint, since each delete renews the record.
The depth also keeps `rm -r` from copying a sampled directory because of its parent. **Still without a copy:** a sort across depths, and a single file that lies in, or was moved to, another directory than the sampled one's parent.

## What held

| Check | Result |
|---|---|
| The mount's suite; the 19 scripts of earlier mount bugs | Pass |
| Random rewrites, truncations, mappings, reads, `fsync`, appends, renames and unlinks of streamed files, against a model | 208 of 208 files equal |
| The same with killed and paused workers, 503s, lost responses and errors in a 200 | 106 equal, and 5 calls failed with `EIO` after an unknown outcome of the completion. 19 uploads stayed for the lifecycle rule, before the fix above. |
| `torch.save`, safetensors, h5py, zip, `open_memmap`, tar, rsync and `cp --sparse`, new and as overwrites | Equal to local files |
| A killed mount; a full spool | The call fails, and the old version stays |
| `trash purge` between the early copy and the close | The close copies again |
| 48 writers of 30 MiB | Equal; the mount peaked at 247 MiB |
| 6,686 reads beside overwrites, on a default, a strict and a 128 KiB read-ahead mount | None mixed or older than promised; 57 got `ESTALE` |
| A lookup that fetches the first block | It finds a direct write, and `unlink` still gets `EBUSY` for the unread version |
| Interrupted lock waits, and SIGTERM with blocked ones | As before the loop |
| Appends and moves on MinIO and versitygw: no versioning, enabled, suspended, Object Lock | None is refused for root, or for a user with the documented permissions. Without the two for Object Lock, moves in the last three kinds are, as the upgrade steps say. |
| The audit's `ordered` with `-all-interfaces`, on eight cores | Passed twice with its limits unchanged (573,759 and 577,137 observations), the second time after all these fixes. |

## Changed tests

- `concurrent-search`, from one listing to at most two: **rejected.** The search that the strict listing replaced also takes two, and the hedge's case passed without the hedge.
  Now at least one of five creates must take one listing, and the hedged lookup exactly two. Each fails under its mutation.
- `TestMisorderingLastsWhileDeletesContinue` expected no copy under another parent, which was the loss. It now expects none at another depth.

## Not done

- No mount ran without root, because only root may open `/dev/fuse` on this machine. A read-ahead of 128 KiB stood in for it.
- The slower 1 MiB reader without root, and the excess bytes for Parquet, have no simple fix. The kernel's read-ahead is set per mount, and the only choice per open is direct I/O, whose costs are in
  [mount-reads.md](../mount-reads.md) and [column-reads.md](../column-reads.md). I took no new measurement.
