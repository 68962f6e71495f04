# Changes up to 0.1.0

This was the changelog at e32fee3, which became release 0.1.0. Earlier releases had no numbers.

## 0.1.0

This release follows `64f86ac`. It has only fixes, and needs a restart of the whole cluster. The README lists the
[known issues](../README.md#known-issues) that remain.

### Upgrading

1. Prepare the workers' hosts and permissions:

   | Need | Reason |
   |---|---|
   | `s3:GetObjectTagging` on the buckets that are read | The AWS CLI and the Go client read the tags before a multipart copy, which is otherwise denied. The mount reads them before an append, which otherwise drops them. |
   | Optionally `s3:ListBucketMultipartUploads` | It saves a HEAD per multipart object and staleness bound over S3. |
   | A stop timeout of 16 minutes in the supervisor, as in `deploy/` | A draining worker finishes its accepted requests for up to 15 minutes. |
   | At least 16,384 file descriptors, and 8,192 more than before if clients came near the limit | Workers and gateways [reserve](../docs/operations/overload.md#file-descriptors) that many. The systemd unit has enough. |
   | Room in `--data-dir` for the uploads in progress, beyond `--disk-limit` | An upload that is [not streamed](../docs/clients/s3-api.md#bodies-and-checksums) is spooled whole. |

2. Stop every worker, because the ring document gets format 4. On Kubernetes, scale the StatefulSet to 0 before you apply the new one.
   While an earlier worker still serves, a new one logs that and stays out.
3. Start this release with the same IDs and data directories, and with equal `--staleness-bound` and `--commit-markers` on every worker.
   On a [store that ignores conditions](../docs/operations/stores.md), such as MinIO or Ceph, add `--allow-unconditional-writes` to keep deletes, copies and
   overwrites working at their previous risk. Keep that key out of a configuration file that earlier clients or gateways read: they refuse the file.
   Reads resume after about 12 s. The disk tier and the pins are kept.
4. Only then upgrade gateways, mounts, the Python package and programs that use the Go client. Against an earlier worker, a new one fails
   multipart copies, a new gateway also some deletes, and a new mount still drops tags at an append. Earlier clients keep working, but lack their fixes and are not bound to their cluster.
5. With TLS, alert on `ringcache_tls_certificate_expiry_timestamp_seconds`.

Unreleased builds with ring format 3, such as `9298d90`, need the same restart of the whole cluster, and step 2 of the rollback.
From `39ab335`, these steps work too, with `--zone` in step 3. Read the changes of `64f86ac` as well.

To roll back:

1. Remove `allow-unconditional-writes` from the configuration files that clients or gateways read, and for `39ab335` also `zone` and `commit-markers`.
   Then roll back gateways, mounts and other clients. One of this release takes the earlier workers for another cluster, and fails until it is restarted.
2. Stop every worker, and delete `ring.json` under the control prefix. The `join-token-*` objects can stay.
3. Remove the options of step 1 from the workers' flags and configuration files.
4. Start the earlier release on the workers.

`ringcache up` stops its store with its workers. For step 2, stop `up` and run the store alone, or else the earlier `up` waits without a message:

```sh
source .ringcache/cluster.env
ringcache emulator --data-dir .ringcache/store --bucket ringcache-control --listen 127.0.0.1:9400 &
aws --endpoint-url http://127.0.0.1:9400 s3 rm s3://ringcache-control/ring.json
kill $!
```

### Changes that can affect existing programs

| Area | Change | What to do |
|---|---|---|
| Workers | On a store that ignores the conditions of DELETE, copy, Complete or an overwrite, that kind of write gets 501. Python refuses a move there before it copies. | Add `--allow-unconditional-writes`. |
| Workers | A key that the store would take for another, such as `a//b` on versitygw or `/a` on MinIO, gets 400. On MinIO, a write of `a/b` beside the object `a`, or the reverse, gets 409, because listings would omit it. | Use the key that listings show. Rename or delete the conflicting object, with its versions in a versioned bucket. |
| Workers | One refuses a `--memory-limit` above 8 TiB or a `--disk-limit` above 1 PiB. | Lower the limit. |
| CLI | `sync` fails for a bucket that does not exist. With TLS, `up` exports `https://` endpoints and the authority to trust. | Correct the bucket's name. |
| Workers | One whose `--staleness-bound` or `--commit-markers` differs from the ring's stays out. | To change either, stop every worker first, refused ones too. |
| Workers | After a crash of all of them, reads resume after about 16 s instead of 12 s if their `--store-endpoint` values differ or have changed. | Give every worker the same URL. |
| Workers | One refuses to start if its probe sees a stale read or listing, or a `Date` over 5 s ahead of Last-Modified. | Remove any cache in front of the store, and correct its clocks. |
| Workers | The store's rejection of their own credentials reaches clients as 503, instead of 403 or 400. | None. |
| Workers | One on a copy of the store does not join the original ring. | To run a cluster on a copy, delete the objects under its control prefix. |
| Workers | One leaves the ring while its disk hangs or it alone cannot accept connections or open them to the store. On Linux, it rejoins without its metadata after its wall clock steps forward by over 100 ms. | Let time synchronization slew the clock. |
| Workers | `--staleness-bound` under 1ms, an `--id` or `--zone` that is not UTF-8, and a `--control` with a control character or surrounding white space are refused. | Correct the value. |
| Workers | One exits when its certificate, or one in its chain, expires, and a gateway when its own does. Workers and gateways refuse an expired one at start. | Renew it and restart before then. |
| Options | Every line of a list option counts, such as `--commit-markers` or `--endpoints`. Only the first did. | Remove lines that should not apply. |
| Access | A keys file that spells one name in two letter cases, such as `[[key]]` and `[[Key]]`, is refused; it lost keys or grants. So is a configuration file that sets a flag in both `[worker]` and `[Worker]`. | Use one spelling. |
| Access | Without `--keys-file`, the client key follows a rewritten credentials file, and a key with a session token is refused. | Give clients the new key, or set `--keys-file`. |
| Access | Clients are denied every object named `peer-secret`, a `ring.json` beside one, and a key whose `..` segments leave its grant. | Rename such objects directly in the store. |
| Access | With several access keys, one gets at most seven eighths of an endpoint's requests and connections. | Retry `SlowDown`. |
| Clients | Gateways, mounts and native clients are bound to their cluster, and refuse `--endpoints` of two clusters. | Restart them after a change of `--control`, or if `--store-endpoint` was changed or the control prefix emptied while all workers were stopped. |
| Writes | An upload goes to the store only after its whole body has arrived. With a full disk, a large one gets 503. | Let the client's timeout cover that transfer, or use smaller parts or `Expect: 100-continue`. On a slow store, raise pyarrow's timeout too. |
| Writes | A write gets 503 after a direct writer has won six races (above 256 KiB) or seven (over S3 without `Expect: 100-continue`). | Retry it. |
| Markers | PyTorch's `__*.metadata` is a default commit marker. | To leave it out, set `--commit-markers` without `default`. |
| S3 | 412 `ObjectChanged` [also refuses](../docs/clients/s3.md#reads-of-an-outdated-version) a copy of an outdated version and a range that ends at an outdated listed size. It covers 304s, changes of metadata, and other or restarted endpoints. | Read the file again, starting with a HEAD. With pyarrow, build a new `Dataset`. To copy only the start of a file that was written directly in the last 15 minutes, send `x-amz-copy-source-if-match`. |
| S3 | A refused delete stays refused until the client has read the new version, for at most 15 minutes. | Read the file before repeating the delete, or send `If-Match: *`. Give `verify` of `64f86ac` `--allow-errors`. |
| S3 | A delete gets 412 `ObjectChanged` if a listing of that client has missed the file's direct write in the last 15 minutes, and the client has not read or copied it. After thousands of pages, any listing that can have missed it counts. A rewrite with equal bytes, or the retry of an applied PUT, can count as a direct write. | Copy the directory again. To delete it unread, use `ringcache rm` or `If-Match: *`. |
| S3 | The Kubernetes Service has `sessionAffinity: ClientIP`, so that a client's ranges reach the endpoint that sent its listing. | Apply the manifest again, or set the same on your load balancer. |
| S3 | One key's 412, or status of 500 or more, fails a whole DeleteObjects. Once a delete has been sent to the store, such a status ends the connection, and a 412 is the error of its key. | Repeat the request. |
| S3 | GetObjectTagging reports the store's tags, and a multipart copy of a tagged object fails, in the Go client too. | To drop the tags, give the AWS CLI `--copy-props metadata-directive`. To keep them, copy directly in the store. |
| S3 | An HTTP/1.1 request without `Host`, or a control character in a condition, gets 400, and an unknown transfer coding 501. | Correct the request. |
| Mount | If a crash or a signal ends the last holder of a file that has not been closed or synced since `O_TRUNC`, as Ctrl-C does to `tee log`, the previous version stays. | To keep such a log, call `fsync` once, or remove the old file first. |
| Mount | After a signal has ended the opener or a writer of an overwrite, a `rename` or a new open does not store it over another client's write, and its `close` then gives `ESTALE`. | Give concurrent writers separate names. |
| Mount | A directory's time advances when this mount changes its entries. | As on a local disk, `tar` now reports a directory that changes while it is read. |
| Mount | An emptied file is stored before its last `close` returns, and never over a later write. | For a sidecar, share the PID namespace with its users, or call `fsync`. |
| Mount | `unlink` of a direct write that a listing or an open may have missed gives `EBUSY` until the file has been opened, however often it is repeated. | Copy the file again, or delete it with `ringcache rm`. |
| Mount | `close`, `fsync`, `unlink` and `rename` give `EIO` while the store may still apply one of their attempts. | Repeat the call. |
| Mount | The `rename` of a directory gives `EBUSY` if a commit marker is rewritten meanwhile. That of an emptied open file stores it first. | Remove the incomplete destination, and rename again. |
| Mount | An append to a tagged object, or a `write` or truncation in place without `O_RDWR`, gives `EPERM` instead of dropping the tags. | Remove the tags in the store first, or write a new file and rename it over the object. |
| Mount | An append adds the user metadata `x-amz-meta-ringcache-append-id`. | Ignore that name where metadata is compared. |
| Mount | SIGTERM waits for every file that is open for writing, and exits with 1 if one outlasts `--timeout`. That flag also bounds the resending of writes. | Stop writers before the mount. |
| Python | A writer that is never closed is discarded, with a `RuntimeWarning`, as in `json.dump(value, fs.open(path, "w"))`. | Close it, or use `with`. After writing to a `zip://` URL, call `close` of the open file's `fs`. |
| Python | A file whose `with` block raises is discarded in text mode, with compression and through `fsspec.open` too. So is one that is [closed in an exception handler](../docs/clients/python.md#writes), or during `sys.exit(0)`. `close` then raises, and an exit that discards a file has status 1. | Call `commit` to store a file in a handler. Close files before `sys.exit`. |
| Python | A failed write raises in every later call, and a signal handler's call inside a write raises `RuntimeError`. | Write the file again. Set a flag in the handler. |
| Python | These rules hold under `simplecache::` and `filecache::` too, where a transaction also fails if a file is still open, `mv` does not see the files of a transaction, a file with `autocommit=False` needs `commit`, a `with` block gets a wrapper of the local file, and a write leaves no cached copy. Any transaction fails if it ends in a handler with a file that was opened before the exception. | Close files before their transaction ends, and move them after it. Read a stored file by its path, not its local `name`. |
| Python | `cp`, `mv`, `get` and `put` refuse two lists of unequal length, or, with `recursive`, a directory in them whose files are not listed too. A failed `get` removes a file that it has created. | Use one call for each directory. |
| Python | Under a [local cache](../docs/clients/python.md#local-caches), an append or update raises if another write has followed its open, or if the cache decompresses the path. `exists`, `isfile` and `isdir` raise for a failed request. `get` and `upload` follow the rules of `get` and `put`, and a transaction's listings include its files. | Open the file again. Pass `compression` to `open`. |
| Python | On a [store](../docs/operations/stores.md) that ignores the conditions of CompleteMultipartUpload, such as Ceph, an append or update under a local cache gets 501 if the result exceeds 8 MiB, even with `--allow-unconditional-writes`. | Read the file, and write it whole in mode `w`. |
| Python | A fork's write in its parent's transaction raises `RuntimeError`. A program that runs during an upgrade in place can get errors from the new sidecar. | Fork before the transaction. Restart the program. |
| Python | `FileReader` is an `io.BufferedIOBase`. | Do not use `.raw` or `.detach()`. |
| Python | fsspec raises `VersionChangedError` for a [range that continues the read of another version](../docs/clients/python.md#ranges-in-separate-calls). | Read again from the start; build a new pyarrow `Dataset`. |
| Python | `get` of a directory or a pattern syncs it first, which makes the cache ask the store again. | To download from the cache as it is, pass lists of sources and destinations. |
| Python | `rm` and `delete` raise `VersionChangedError` if the process's [last read of a file missed a direct write](../docs/clients/python.md#deletes-after-a-read). Deleting a file that it has read takes one more HEAD. | Read the file again, or open it, and repeat the call. |
| Python | `mv` of a directory without `recursive` raises. `IterableFileDataset` raises for a transform's `StopIteration`. `tls=False` overrides `tls-ca`. | Correct the call. |
| Moves | A move keeps a source that has changed since its copy, and if that is a commit marker, its files too. It stops deleting and fails if a marker is written again. A move of a tagged object onto identical bytes fails. | Repeat the move, or delete the source. |
| CLI, Python | `cp`, and fsspec's `cp`, `mv`, `get` and `put`, refuse a repeated destination, or one that is a source. | Use separate destinations. |
| CLI, Python | Tree copies write commit markers last, those of `--commit-markers` too, and fail instead of copying one that was rewritten after the listing. They list again, and leave out markers that only the last listing has. `rm` deletes markers first. | Repeat the copy. |
| CLI | A download refuses a destination that is a symbolic link, and treats `/dev/stdout` as `-`. | Name the link's target. |
| CLI | A key that starts or ends with white space is printed in quotes. The `failures` of `preload` can name prefixes. | Use `--json` in scripts, and accept prefixes. |
| Go | A failed `io.Copy` from a `File` aborts the `Writer`. `FS` hides the files under an object's name, and its `Glob` reports a failed listing. | Handle the error. |
| Tools | `up --config FILE` applies the file to its workers and emulator, as `RINGCACHE_CONFIG` does. | Move keys that are not meant for them into other commands' tables. |
| Tools | The emulator's procedural ETags change once. `bench worker-death` needs `ps`. | Expect one refetch of such datasets. |

The Go client also has the new calls `CopyIf` and `CommitMarkers`.

### Lost data

- A worker of another cluster at a reused address, or one on a restored copy of the store, acknowledged writes into the wrong store.
- An abandoned write could undo a later one, with `If-Match: *` or on a store that ignores conditions.
- Bytes that were damaged on the way to the store were acknowledged. Every upload now has `Content-MD5` or a trailing CRC32.
- After a direct overwrite, a server-side move stored a truncated copy or old metadata, and deleted its source. A multipart move dropped the tags.
- Moves over S3, in Python and on or out of a mount deleted versions that they had not copied. Copies overwrote their own sources and results.
- On the mount, an append, an `O_EXCL` file or an emptied file replaced another client's write, and a dying writer emptied a file. Writes beside a
  shared mapping were lost, a failed write was partly stored, `close` could succeed without an upload, and SIGTERM cut off writers.
- Python reported success for failed writes. It stored partial files after an exception or a signal, as did a failed `io.Copy` in Go and an interrupted `producer | ringcache cp -`.
- Under `simplecache::`, Python lost compressed files, replaced objects with appended bytes, and served partial downloads and the copies of moved or removed objects. `open_files` and transactions stored commit markers before their files. A transfer of two lists omitted the files of directories.
- Pins were lost with the only worker, and replaced by those of a moved data directory.
- After a broken link, a reset connection or a worker's departure, an S3 endpoint could delete a version that the client had not read.

### Wrong answers and access

- Old user metadata, storage classes and encryption headers were shown indefinitely if the fingerprint stayed the same. A delayed HEAD could show
  the metadata of a later write.
- On MinIO, a PUT from a slow client blocked the reads of its key. On a store with few connections, slow uploads could starve the reads of every worker.
- On MinIO, listings ended early, skipped keys and showed empty directories, and a key under an object's name read as absent. On any store, a listing could rarely omit a subdirectory after a sync inside it.
- A restored ring document split the cluster or froze its ring, and unequal staleness bounds or commit markers broke P2 and P6. So could a resumed virtual machine.
- A write through the cache made a later first lookup return 404. A marker that was rewritten with equal bytes within a second did not publish its directory,
  nor did one that was restored over a cached version, and tree copies and renames published markers before their data.
- Ranges of one file came from two versions: over S3 across endpoints and restarts, in batches of the Go client and Python, and across fsspec calls.
  pyarrow lost rows when it had a size from an outdated listing.
- A refused or partly failed DeleteObjects looked successful to s3fs and s3cmd. A deleted bucket was still listed.
- On the mount, renamed, removed and open directories showed wrong content, and `mkdir` of one name succeeded on two mounts. The first lookup of a
  direct write gave `ENOENT` under a directory that had been found absent.
- In Python, a repeated read skipped bytes, `IterableFileDataset` skipped or repeated samples, `walk` omitted keys with `//`, and some calls reported the wrong outcome.
- A revoked store key kept its access through the workers, and a client key could reach another cluster's peer secret and ring document.
- `verify` did not check the staleness bound, `preload` did not name all that it had left out, and `bench worker-death` could kill an unrelated process.

### Hangs and failures

- Busy cached paths waited for a store that paused for 5 s, and reads for a disk that hung. `status PREFIX/`, `evict`, `pin` and `preload` waited for that without a limit, and now fail after 30 s. Behind a TCP proxy, a crash took twice as long to detect.
- Beside overlapping listings, a miss waited up to 1.5 s for their views. With a broken link, a call on a new connection waited 1 s longer than the others.
- Two broken links of one worker failed some reads. With a clock over 15 minutes off the store's, a worker did not start, and a running one failed copies and multipart uploads.
- A short stall of the store blocked a worker's fetches for 18 s, and a restart of the store left it with a few connections indefinitely.
- A listing beside a steady writer of commit markers never finished, and a stampede on many recent markers removed workers. Listings also failed
  behind 30 s of empty store pages, after a walk of keys of over 1,020 bytes, and if one of two hedged HEADs failed.
- A worker with a wrong `--advertise-host` that kept running through a restart of the others took the ring, and kept them out. One that starts first
  [still does](../docs/consistency.md#what-a-fault-costs). A second worker with one ID could replace a live one.
- A worker with a hung disk, no file descriptors, no store connections or an expired certificate stayed in the ring while its requests failed.
- Reads failed at a worker whose store connections a proxy accepted and closed.
- One access key could fail the others: by stalled XML bodies, slow uploads, large reads, its own overload, a refused write or the GET of an archived object.
- Slow downloads took a worker past `--memory-limit` and a gateway past `--read-ahead-limit`, and lookups or listings of many directories a worker too.
- A ring that was short of CPU collapsed after a cold start or a prefix sync, and stayed so under that load.
- A large upload to a missing bucket or upload could get 503 on versitygw.
- Overlapping writes to one key failed after 60 s. An unrequested `100 Continue` failed s3cmd, and hung clients behind nginx.
- SIGTERM and `drain` failed long writes, and `drain` reported a removal that a store outage had kept from happening (`--json` now has `is_removal_confirmed`). `up` printed no cause while a worker stayed unready. Health checks hung while a worker waited for the store.
- Clients never adopted a restored ring, a drained worker kept them from their `--endpoints`, and an emptied control prefix left two peer secrets.
- An unanswered copy blocked its client for 15 minutes, a `close` on the mount outlasted `--timeout`, and a forked Python process could hang on a reader.
- Valid writes failed: without the spool directory, with a tab in metadata, or with a multipart key that is not XML text. A new secret under the
  same access key ID was ignored.
- Large listings evicted pinned blocks, deleted objects stayed pinned, a removed pin could return after 1,024 other unpins, a pin at a new worker lost to an earlier unpin, and a join during a drain stranded blocks.

### Costs

At `d52ba5f`, which has most of the fixes, the default mix took [9% more store requests natively and 15% more over S3](bugs/cost-of-the-fixes.md). In the one
undisturbed pair of runs, it had 4% and 15% fewer operations per CPU-second, at an equal p99. Each [bug's entry](bugs/README.md) has its own cost.

- Over S3, a file whose [attributes are not final](../docs/operations/caching.md#attributes) takes a HEAD per staleness bound. Each cached file takes one after the upgrade,
  after its owner's restart, at a new owner, and after a sync of its prefix. A prefix sync contacts every worker, so it waits for one that is paused.
- A sync or a delete of a commit marker syncs its directory, as its write does.
- A busy view takes about 5% more LISTs, and a busy path outside every view about 20% more HEADs. Small reads of the disk tier were 5 to 17% slower.
- Each read over S3 has a second record for the read guard.
- The two transfers of a large PUT no longer overlap for a slow client, or on a store that does not verify trailing checksums. Each copy or part copy over S3 takes a HEAD, and a copy or completion whose conditions the store ignores another.
- A move in Python took about 1.75 times as long on a store without latency. An upload from a pipe takes 100 ms longer, and
  `cp -r` of a remote source starts after one whole listing. A tree with a commit marker under 10 s old is copied, moved or renamed 1.1 s later.
- The commit markers of one directory are copied one at a time. A Delta log of 1,000 commits took 58 s instead of 8 s, at a store latency of 20 ms. The copy fails if
  `_last_checkpoint` is rewritten in that time.
- A move checks the commit markers before each deletion. With 100 markers among 5,000 files of the same prefix, its deletions took 135 s at that latency.
- On a mount, every lookup of a missing name, and so every creation, takes one more LIST, and waits up to 1 s for it. A repeated one is no longer a hit.
- An idle connection to the store is closed after 4 s instead of 15 s, so a later request opens a new one.
- On MinIO, listings take more LISTs, a new object a LIST and a HEAD per parent directory, and a repeated 404 inside a view a HEAD. A worker starts up to 1 s later.

## `64f86ac`

This release follows `39ab335`. It replaces the metadata and membership protocols, adds the promise P6 and a Python package, and
needs a restart of the whole cluster.

### Upgrading

1. Stop every worker. On Kubernetes, scale the StatefulSet to 0 before you apply the new one. While an earlier worker still serves,
   a new one logs that and stays out.
2. Start this release with the same IDs and data directories, and with `--zone`. Reads resume after about 12 s. The ring document
   gets a new format; the disk tier and the pins are kept.
3. Only then upgrade gateways, mounts and programs that use the Go client: a new gateway cannot list from an earlier worker.
   Earlier clients keep working, but do not confirm their writes.
4. Remove `ringcache_standby_bytes` from dashboards and alerts. Most `event` labels of `ringcache_protocol_events_total` have
   changed, and `ringcache_entries` and `ringcache_entry_bytes` now include replicas.

To roll back, stop every worker, delete `ring.json` under the control prefix, remove `--zone` and `--commit-markers` from flags and
configuration files, and start the earlier release, on gateways too.

These changes can affect existing programs:

| Change | What to do |
|---|---|
| An S3 client that has read a version which a direct write had replaced can get 412 `ObjectChanged` for a later range or delete of that key. | Read the file again, or repeat the delete. Send `If-Match: *` with ranges that need not be of one version. |
| The first lookup of a missing file takes a store request, and so does the first listing of a new directory. | Expect more requests from jobs that probe many different missing names. |
| A new version of a commit marker syncs its directory. | If a [default pattern](../docs/consistency.md#publication-order) matches a file beside every data file, set `--commit-markers` without it. |
| A direct rewrite of only an object's metadata, within the second of its write, appears like any other direct write. | Sync the path to see it at once. |
| Opens of one path on one mount share one file, as on a local disk. Concurrent overwrites can mix their bytes, and a reader sees a new or appended file grow. | Write under a temporary name and rename. |
| A file that is emptied on a mount reaches the store just after its last `close`. | Call `fsync` to wait for that. |
| `unlink` on a mount fails once with `EBUSY` for a direct write that the mount has missed. | Copy the file again, or repeat the call. |
| `ringcache cp` syncs its sources first. | Add `--cached` where many hosts download the same files. |
| A worker can take 10 s longer to exit after SIGTERM. One with under 4 GiB of memory accepts fewer waiting requests. | Check the supervisor's stop timeout, and the [bounds](../docs/operations/overload.md#bounds). |
| Each shard of `ringcache bench` measures only its share of the workers. | Read their CPU time from the merged report. |

### Added

- **P6, publication order.** A first lookup finds a direct write at once, and a commit marker such as `_SUCCESS` publishes its
  directory (`--commit-markers`). Iceberg and Delta scans no longer fail on missing files, and a checkpoint no longer mixes two steps.
- **A [Python package](../docs/clients/python.md)** with batch reads, an fsspec file system and PyTorch datasets.
- `ReadBatch`, `StatEach` and `File.WriteRangeTo` in the Go client.
- Zones: `worker --zone` and `up --zones`.
- Support for MinIO 2025-01 and Ceph RGW 16, and a list of [tested stores](../docs/operations/stores.md).
- The metrics `ringcache_peer_messages_total`, `ringcache_store_shed_total`, `ringcache_store_request_window`,
  `ringcache_store_active_connections`, `ringcache_store_connection_limit` and `ringcache_admission_*`.
- `ringcache verify` checks P6 (`--marker-name`), and says whether the store itself is at fault.
- `ringcache bench` reports the floor and the price of its store requests. It has new [access patterns](../docs/development/benchmarks.md#scenarios),
  [overload scenarios](../docs/development/benchmarks.md#overload) and `peak`. `--result-file` and `merge --timeline --plot` show a run on many machines by second.
- The emulator runs on many machines (`--shard`, `--shards`). It imitates SSE-KMS, archived objects, expired tokens, scoped list
  permissions, shared request limits and saturation. Datasets take `groups` and `files`.

### Lost writes and wrong answers

- A write that its client had abandoned, at a paused worker or in a partition, could replace a later write.
- pyarrow, polars and s5cmd could mix two versions of a file that had been overwritten directly before they opened it.
  `aws s3 mv` and `rclone move` could delete the version that they had not copied.
- `ringcache cp -r` followed by `rm -r`, and `mv` out of a mount, deleted recent direct writes that they had not copied. On a mount,
  `rename` and `rm -r` left such files behind and reported success.
- The mount lost concurrent appends, a file whose upload failed at a child's exit, and another client's write to a file that was
  renamed while open. In its own PID namespace, or when a writer was killed before its first write, it emptied the file.
- Locks on a mount did not cover every open of a path, and an append dropped the object's attributes. A denied key gave `ENOENT`
  instead of `EACCES`, and a directory that another client had removed blocked its name for a minute.
- On a mount, a write with `O_SYNC` or `O_DSYNC` returned before the file was stored. `seekdir`, and a `readdir` that was repeated after
  an error, skipped entries. `access(X_OK)` succeeded for files.
- The S3 endpoint dropped encryption headers and storage classes. `s3cmd put` failed under SSE-KMS, and archived objects were
  listed as `STANDARD`. Lifecycle transitions and restores now show in HEAD and GET.
- A native write with SSE-C headers among its attributes was stored without the caller's key. It is now refused.
- On MinIO, later pages of a listing could show versions from the time of its first page.
- pyarrow and s3fs could not open `train/` with a key whose grant was that directory.

### Failures and overload

- Several workers, or a zone, that fail at once are taken over like a single worker, without the wait of 11 s or more for a store
  lease. In exchange, one crash takes about 1 s instead of 0.6 s, and an idle worker reads the ring document twice as often.
  While the store is slow or unreachable, a failure can also [pause other workers](../docs/consistency.md#what-a-fault-costs).
- Standby copies are gone. A crashed worker's paths are answered from views on other workers. Those whose view it also held are
  listed again, which is noticeable in a ring of three.
- A worker that is much slower than the others leaves the ring until it has recovered. One that alone loses the store leaves in about 2 s
  instead of 7, and its writes then fail instead of waiting for 30 s.
- Restarts need no pause between workers, and a ring change no longer restarts listings.
- After a join or a planned drain, cached and pinned blocks move between workers instead of being fetched again. `ringcache drain`
  returns when they have moved. Block reads are hedged around a slow worker.
- A worker that serves hits paces the read-ahead of listings by CPU time. Many large listings at once take longer, and delay hits far less.
- One [scheduler](../docs/operations/overload.md) learns the store's capacity, and shares it between access keys and directories. A store that
  saturates without sending 503 no longer stops the ring, and prefixes that share one request limit no longer fail reads.
- During an overload, a worker [starts only the requests that it can finish](../docs/operations/overload.md#admission), and a client retries a
  refusal less often. A worker whose heap is full no longer collects garbage continuously, and can exceed its limit by 32 MiB more.
- Many cold listings, repeated prefix syncs, and listings that exceed the memory no longer stop the ring.
- Workers use the new keys in a rewritten AWS credentials file without a restart.

### Store requests and speed

- A cold listing or a prefix sync contacts only the workers that use its directory, instead of every worker.
- A refresh sends other workers only what has changed.
- Range sync also answers listings of small directories, Hadoop-style probes and tree walks. So the first listing of a directory
  that has only old files can come from the cache, within the staleness bound.
- Range sync follows readers that skip keys or go in descending order, and works where the store allows listing only a subdirectory.
- A range is listed only if its misses would cost more than its LISTs. Sparse reads take more HEADs than before, and cost less.
- A few clients that wait for each answer now get range sync on a large dataset, instead of staying at the store's speed.
  If such a job ends within seconds, it can cost more than without a cache.
- Reads of an object that was just written no longer take a store request each.
- A cold listing with a small `max-keys` no longer waits for a full page.
- The first clients of a large cold listing are no longer delayed for the others.

## `39ab335`

Workers can be upgraded one at a time. No stored format has changed.

**Upgrade steps**

- A worker that starts with the ID of a running one now logs an error, shows it in `ringcache status` and stays `joining`.
  To replace a worker under the same ID, stop or drain the old one; the new one then joins by itself.
- `ringcache verify --mount-dir` also writes through the mount, so the mount must be writable.
- `ringcache bench` refuses a `--run-id` that has been used, except in scenarios that only read. Give each run a new one.

**Wrong answers**

- Range sync could, rarely, list part of a range twice in one refresh. An owner then kept two records of a path, and could show an
  existing file as absent or an outdated version of it. An upgraded worker also rejects such a view from an older one.

**Failures**

- A path's heir keeps a standby copy of its range-synced metadata, and a joiner asks the previous owner. So one crash, drain or
  restart no longer sends the moved paths to the store. The copies take up to an eighth of the memory (`ringcache_standby_bytes`).
  A first-version worker that joins upgraded ones logs `method "offer" is unknown`, which is harmless.
- A crashed worker's paths are taken over in about 0.6 s instead of 1 s, and a silent worker's in 1.5 s instead of 1.7 s.
  A restarted worker can serve up to a second later.
- A rolling restart of a busy ring costs fewer store requests and shorter waits. From Kubernetes 1.34 on, the manifest waits
  30 s between workers.
- A draining worker that coordinates ring changes repeats its last message, whose loss paused its paths for 10 s.
- Workers no longer leave the ring in numbers when the store is overloaded. If several really lose the store, they leave 5 s later.
- Reads no longer fail when the store refuses one worker's connections. If it refuses every worker's, a miss fails after about 13 s
  instead of 1 s.
- Store requests are signed with the store's time once it has rejected one for clock skew, and credentials that it finds expired are renewed.
- A ring whose epoch is unsettled, or whose workers are all slow, no longer multiplies its pings and heartbeats.
- A broken link between two workers no longer adds 250 ms to each call between them.
- Reads recover sooner when several workers fail at once, because each worker's share of the store's request rate follows its
  demand. While requests queue, a large ring gets more 503 responses from the store. A throttled poll of the ring is repeated at once.
- A Go client with thousands of calls in flight no longer stays slow, or fails with "it has stopped answering", after a worker
  stalls for a few seconds. Its batches and large reads share 4,096 goroutines.
- A write that follows a rejected upload no longer fails with `InternalError` on a store that closes that connection without
  notice, as MinIO does. A write that the store answers with 409 `OperationAborted` is sent again.
- A listing or read that arrives just after a store outage no longer fails with a store request from that outage,
  nor a preload with an earlier fetch.
- A request for credentials (STS, container endpoint) times out after 10 s, where it could block every store request. A failure
  to get credentials is `ServiceUnavailable` instead of the store's own error, and a starting worker keeps trying.
- The memory limit covers the common prefixes of cached listings. A directory of millions of subdirectories could exceed it.

**Speed**

- Range sync lists ahead of jobs that read or overwrite files in key order without listing them. They used to cost a HEAD per file.
- Range sync covers datasets that are spread over more than about 8,000 top-level prefixes, whose state also had no bound.
- Range sync closes the small gaps that a shuffled cold start leaves in a large ring, and keeps the keys that readers have just reached.
- A job that lists a dataset and then reads it no longer sends a burst of HEADs 30 s after the listing.
- Once stats and reads have waited 100 ms for the CPU for a second, workers and gateways refuse late ones with a retryable
  `SlowDown` (`ErrThrottled` in the Go client, after 2 s of retries). An overload that begins with a ring change is served
  for 10 s first.
- Small native calls have a lower p99 beside large reads, and p99 no longer rises with 15,000 connections.
- Hits stay fast while a large directory is loaded, which takes up to a second longer. Cached listings take less CPU, for which
  a gateway uses up to an eighth of `--read-ahead-limit` more memory.
- Many clients that list one cold directory cause fewer LISTs. To keep them together, one page in 6 s can take about 2 s for
  those that are far ahead. Listings of a busy directory hedge their HEADs.
- At 300 workers, a cold listing page takes about a third less CPU.
- The mount reads a large file faster. While a reader is sequential, one thread polls for up to 0.5 ms per request.
- A copy of an uncached source, `cat` of a small object, and a write of 8 to 64 MiB to a prefix of new keys take one store
  round trip instead of two.
- `cat` and `cp` are faster through a pipe. A stream of exactly 8 MiB is a single PUT, so its ETag is its MD5.

**Other**

- A worker fails at start where `madvise(MADV_REMOVE)` is refused, instead of at its first eviction.
- A web identity or an assumed role works without a configured region.
- A failed HEAD has its error in the headers `x-amz-error-code` and `x-amz-error-message`.
- `ringcache bench costs` reports peer messages and worker CPU per operation, and `bench stampede` takes `--shard-count`. A benchmark that
  needs more connections than the limit on open files is refused.
- S3 endpoint: a 304 has `Cache-Control` and `Expires`, `If-None-Match` accepts a weak ETag, and two `Host` headers get 400.
- Uploads to the store of up to 256 KiB carry `Content-MD5`.
- `bench compare --cold-peers` warms up only ringcache. `bench` and the emulator can each use 64 MiB more memory.
- `verify --allow-errors` waits up to 10 minutes for an outage while it creates, audits or deletes its keys.

## First version

- Workers that cache metadata, listings and data of an S3-style store, with no master and no second service.
- Write-through, explicit sync of a path or a prefix, and a bound on how long a direct write stays invisible.
- An S3 endpoint on every worker, a gateway, a FUSE mount, a Go client and a command-line client.
- `preload`, `pin`, `evict`, `status` and `drain`; Prometheus metrics, health checks and structured logs.
- Access keys with grants on buckets and prefixes, and TLS on the S3, native and peer protocols.
- A store emulator, a local cluster (`up`), benchmarks (`bench`) and a consistency checker (`verify`).
- Format versions in the ring document, the native protocol and the disk tier.
