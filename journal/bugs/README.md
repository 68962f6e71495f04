# Bugs

One file for each bug: who found it, how it showed, its cause, its fix, its test and what the fix costs. Some arose from another fix and
were never released. The [known issues](../../README.md#known-issues) list what is still open.

## After release 0.2.0

The checks of the fixes were each made by a model that had not written them.

- [Check of the fixes of the Python package](check-of-python.md)
- [Check of the fixes of multipart copies, grants, the keys file and erasure](check-of-access-and-erasure.md)
- [Check of dropped content, the spool and `cp`](check-of-dropped-content-and-the-spool.md)
- [Check of the write path's fixes](check-of-write-path.md)
- [Check of the mount's renames and directory times](check-of-renames-and-directory-times.md)
- [Check of the watermarks, the sync after store answers, and first listings](check-of-store-answers-and-first-listings.md)
- [Check of the backoff and of restarts](check-of-backoff-and-restarts.md)
- [Check of the fixes of the trash, the rules, `evict` and the chart](check-of-the-operator-tools.md)
- [Check of the fixes of Python's transfers, `cp` and S3 ranges](check-of-transfers-and-ranges.md)
- [Check of the mount's lookups, locks, opens and dropped content](check-of-mount-lookups-and-locks.md)
- [Check of the fixes of outages, markers, the trash and the upgrade](check-of-outages-markers-and-upgrade.md)
- [Check of the safe layouts, failed renames and the mount's own overwrites](check-of-safe-layouts-and-own-overwrites.md)
- [Check of the read guard's new reads, failed commits, ACLs and the mount's exemptions](check-of-read-guard-and-mount-exemptions.md)
- [A second process lets an open read mix two versions](second-process-ends-check-of-open-read.md)
- [Check of the mount's claims, killed writers and file renames](check-of-mount-claims-and-killed-writers.md)
- [Check of the rules on stalls, ring deltas, idle connections and repeated writes](check-of-stalls-and-idle-clients.md)
- [Check of level refreshes, offered views, reopenings, TLS on the poller and the transport of LISTs](check-of-views-and-transports.md)
- [Check of extents, the arena's holes, Python's small requests and the mount's walks](check-of-query-and-walk-speed.md)
- [Check of the SQLite claim's new rules, and of a killed writer's background closes](check-of-sqlite-claims-and-background-closes.md)
- [Check of kept seed connections, repeated parts, batch hedges and keep-alives](check-of-seeds-parts-and-keep-alives.md)
- [Check of paced misses, offered views, slow departures and the bucket's rate](check-of-pacing-and-offered-views.md)

The bugs, in the order of their entries:

- [Python's `mv` destroyed a source that kept its name](python-move-replaced-unmoved-source.md)
- [A nested transaction dropped the outer one's files](python-nested-transaction.md)
- [A partly stored transaction raised an error that means "not applied"](python-partial-outcome.md)
- [A transaction stored a partial file of another thread, or lost its write](python-transaction-and-threads.md)
- [A transaction replaced a file with the first of two writes](python-transaction-stored-first-of-two-writes.md)
- [A signal handler's checkpoint was discarded with the transaction that it interrupted](python-transaction-took-signal-handlers-file.md)
- [A grant or `--no-trash` without a final slash covered sibling directories](prefix-covered-siblings.md)
- [A withdrawn key kept its access while the keys file was broken or missing](withdrawn-key-survived-broken-file.md)
- [A write key replaced another cluster's rules](neighbor-policy-was-writable.md)
- [On MinIO, a key listed other buckets' multipart uploads](upload-listing-left-its-bucket.md)
- [A read key read an erased object by `versionId=null`](read-key-read-deleted-null-version.md)
- [DuckDB's compressed `COPY` and `EXPORT DATABASE` succeeded and stored nothing](duckdb-output-was-discarded.md)
- [A recursive `cp` succeeded after its source was deleted](python-copy-of-deleted-tree-succeeded.md)
- [A directory that is named like a commit marker failed `mv`, `cp` and `get`](python-directory-taken-for-marker.md)
- [Python's `get` returned the files of two runs under one marker](python-get-mixed-two-runs.md)
- [Python's `get` wrote outside its destination](python-get-wrote-outside-destination.md)
- [A preload uses up a directory's first listing](preload-takes-first-listing.md)
- [A purge misses a copy that is still running](purge-misses-running-copy.md)
- [A repeated purge deletes copies that were made after it returned](repeated-purge-deletes-later-copies.md)
- [A repeated restore brings back a file after its delete](repeated-restore-undoes-delete.md)
- [A repeated rule change undoes a later one](repeated-rule-change-undoes-later-one.md)
- [A multipart move stored 160 of 200 MiB, deleted its source and succeeded](move-truncated-long-upload.md)
- [`simplecache::` served an old file after the program's own write](local-cache-missed-writes.md)
- [Without the sidecar's binary, every object was reported absent](python-local-failure-meant-absent.md)
- [Lightning failed at its start, because `isdir` was false after `makedirs`](python-made-directory-was-absent.md)
- [The mapper's `clear` and `pop` succeeded and deleted nothing](python-mapper-hid-failed-deletion.md)
- [A write error on the disk of `TMPDIR` made Python store zeros](python-spool-stored-zeros.md)
- [UTF-16 text lacked its byte order mark, and could not be read back](python-utf16-lacked-byte-order-mark.md)
- [`restore` to a directory wrote a key that no listing of files shows](restore-to-directory-hid-file.md)
- [A change in place keeps metadata that describes the previous bytes](change-keeps-content-metadata.md)
- [`cp` resolves the parent of a link lexically](cp-cleans-local-paths.md)
- [`cp` takes a `ringcache://` URL for a local path](cp-takes-url-for-local-path.md)
- [A transaction of `dir::` stores each file at once](dir-transaction-stores-at-once.md)
- [A download fetches a commit marker that was rewritten after its check](download-fetches-rewritten-marker.md)
- [A download follows a link to a directory inside its destination](download-follows-directory-link.md)
- [A download makes a private file readable by all](download-widens-file-mode.md)
- [A signal handler that deletes its arguments joins a transaction](handler-without-arguments-joins-transaction.md)
- [A key with brackets is taken for a pattern](key-is-taken-for-pattern.md)
- [An old index is applied to a new version without an error](old-index-reads-new-version.md)
- [pandas raises `TypeError` for a wrong key](pandas-hides-permission-error.md)
- [`put` omits a linked directory, and stores the commit marker](put-omits-linked-directory.md)
- [Python's recursive `rm` leaves a commit marker without its files](recursive-rm-leaves-marker.md)
- [A transaction holds a descriptor for each file](transaction-exhausts-descriptors.md)
- [An upload stores a commit marker that was rewritten after the walk](upload-stores-rewritten-marker.md)
- [A trash that is restored from a backup has its copies in the wrong order](backup-of-trash-reorders-copies.md)
- [A purge misses copies while workers differ in `--trash`](purge-misses-trash-location.md)
- [A worker that restarts while `policy.json` is unreadable evicts pinned blocks](restart-with-damaged-policy-drops-pins.md)
- [The repetition of a failed `trash restore --replace` restores the wrong version](restore-after-failed-restore.md)
- [A write that MinIO has applied is reported as not applied](status-499-counts-as-not-applied.md)
- [A write destroys a file that has no ETag on versitygw](write-destroys-file-without-etag.md)
- [A cancelled restore reports that it was not applied](cancelled-restore-reports-not-applied.md)
- [`cp` reported a download that was not on the disk](download-was-not-synced.md)
- [A failed pipeline destroyed the previous version](failed-pipeline-left-no-copy.md)
- [The mount kept nothing of the content that it dropped, and a shutdown did not name it](mount-dropped-content-was-lost.md)
- [A killed writer published a partial new file](mount-killed-writer-publishes-new-file.md)
- [The upload after `munmap` repeated without end, kept its locks, or had no complete copy](mount-mapping-after-close.md)
- [A write error on the spool's disk stored zeros](mount-spool-stored-zeros.md)
- [A refused rename, or a reader's `fsync`, stored half of an immutable file for good](mount-stored-unfinished-immutable-file.md)
- [A write to a `zip://member::ringcache://` URL was never stored](zip-url-was-never-stored.md)
- [A late DELETE removed an acknowledged write of the same bytes](late-request-removed-equal-rewrite.md)
- [The trash deleted the only complete version after a day](trash-thinned-the-only-complete-version.md)
- [A deleted file returned after a lookup had reported it absent](deleted-file-returned-after-404.md)
- [A read with the current ETag in `If-Match` got 404](if-match-got-a-cached-absence.md)
- [A lookup that no client saw hid a later file](internal-lookup-recorded-an-absence.md)
- [Later pages of a first listing omitted files](later-page-of-first-listing-omitted-files.md)
- [A directory under `--staleness 0` was missing from its parent's listing](ruled-directory-missing-from-its-parent.md)
- [A path went back after its tags were read, or after it was copied](store-answer-bypassed-the-owner.md)
- [`evict` succeeded, and erased blocks then reached a disk](evict-missed-blocks-in-transit.md)
- [`trash purge` succeeded and left a key's name, or versions of its copies](purge-left-names-and-versions.md)
- [A write was judged once, from cached state](write-was-judged-once.md)
- [The chart's defaults put every key on every node, without TLS and with open admin ports](chart-defaults-failed-open.md)
- [Deleting a mapped checkpoint killed its reader](mount-removal-killed-mapping-reader.md)
- [`OVERWRITE` in DuckDB keeps the old files](duckdb-overwrite-keeps-old-files.md)
- [A dataset that a signal handler writes is discarded with the interrupted transaction](handler-thread-joins-transaction.md)
- [`to_parquet` of a `zip://` URL succeeds and stores nothing](parquet-in-zip-url-is-discarded.md)
- [`put` omits an unreadable or linked directory, and stores the commit marker](put-omits-unlisted-directory.md)
- [A failed write leaves a directory in its process, so a repeated `put` nests its tree](python-unstored-directory-persists.md)
- [A removed key keeps its access while a keys file with an error keeps changing](changing-keys-file-defers-revocation.md)
- [An interrupted `evict` of over 8,192 paths empties every worker](interrupted-evict-drops-all-blocks.md)
- [A multipart copy completes with parts of two versions](mixed-multipart-copy-completes.md)
- [A stopped worker misses an erasure after the control prefix was emptied](old-erasure-count-hides-erasure.md)
- [A purge hides a copy in progress from every later purge](purge-orphans-copy-in-progress.md)
- [A worker that misses the end of an `evict` does not cache its selection](unfinished-evict-stops-caching.md)
- [With versioning, a purge leaves current copies](versioned-purge-abandons-shards.md)
- [Two renames of directories to one name both succeeded, and lost half of the files](concurrent-directory-renames-lost-files.md)
- [A rewritten directory kept its old time, and a rotation deleted it](rewritten-directory-kept-its-time.md)
- [Two renames of one file both succeeded](two-renames-of-one-file-succeeded.md)
- [One 500 from the store failed a checkpoint](one-store-error-failed-a-checkpoint.md)
- [A restored `policy.json` brought back no freshness rule](restored-policy-was-ignored.md)
- [The trash could not copy, list or restore some objects](trash-failed-on-some-stores.md)
- [On versitygw, a delete destroys a racing direct write without a copy](versitygw-delete-loses-racing-write.md)
- [A bulk delete hid the cache's own refusal](bulk-delete-hid-a-refusal.md)
- [`CopyIf` reported "not applied" after it had replaced the destination](failed-copy-changed-its-destination.md)
- [GetObjectAttributes reported an existing version as absent](suspended-bucket-denied-a-version.md)
- [A late pull replaced newer attributes](late-pull-replaced-newer-attributes.md)
- [An older record refused a delete](older-record-refused-a-delete.md)
- [A client that starts during a worker's restart fails](client-start-fails-in-a-restart.md)
- [The limit on connections closes peers' sockets, and is too low for 15,000 clients](connection-limit-closes-peers.md)
- [A takeover starts a storm of refusals](refusals-renew-the-excess.md)
- [A stopping gateway refuses connections for 30 s](stopping-gateway-refuses-connections.md)
- [Waiting clients take the ring down](waiting-clients-take-the-ring-down.md)
- [Open bugs that had no test](open-bugs-without-tests.md)
- [The range guard let a read continue on another version](range-guard-excused-overwrites.md)
- [A paused worker's overwrite follows an immutable rule](paused-worker-overwrites-after-immutable-rule.md)
- [The records of late requests block writes for 15 minutes](records-of-late-requests-block-writes.md)
- [A write that the worker has failed is acknowledged, and a late DELETE removes it](refused-rewrite-is-acknowledged.md)
- [An append to an old checkpoint makes a rotation delete the newest](append-makes-old-checkpoint-newest.md)
- [A failed rename of a directory leaves a commit marker without its files](failed-rename-leaves-marker-without-files.md)
- [Two renames of one source both succeed after a store error, a rewrite or a pause](interrupted-renames-both-succeed.md)
- [On versitygw with versioning, a removed directory stays, and a rotation deletes newer checkpoints](versioned-versitygw-keeps-removed-directory.md)
- [The test of excess connections failed if it took over 4 s](descriptor-test-raced-idle-store-connections.md)
- [Attributes go back after a read by versionId](attributes-go-back-after-version-read.md)
- [A read of a marker's tags invalidates its directory](marker-tags-invalidate-directory.md)
- [A worker of 0.2.0 takes the ring of an upgraded cluster](previous-release-takes-upgraded-ring.md)
- [A mount destroyed dropped content, and logged a copy in the trash](mount-claimed-absent-trash-copy.md)
- [A killed writer's exit waited one timeout for each file](mount-exit-waited-for-each-file.md)
- [A kill drops a log, and publishes the output of dd](mount-kill-cannot-tell-log-from-checkpoint.md)
- [Copies of removed files filled the spool directory](mount-removed-files-filled-spool.md)
- [The rename of a killed writer's directory failed halfway](mount-rename-after-kill-failed.md)
- [A second open stored half of an immutable file](mount-second-open-stored-immutable-file.md)
- [A shutdown neither kept nor named the changes to a mapping](mount-shutdown-lost-mapped-changes.md)
- [The removal of an open file blocked its directory beyond the timeout](mount-unlink-outlasted-timeout.md)
- [Under a long rule, a rewritten directory keeps its old time](long-staleness-keeps-old-directory-time.md)
- [A preload lists every page twice, in sequence](preload-lists-every-page-twice.md)
- [A client skips its endpoints after most workers have left](client-skips-its-endpoints-after-most-workers-leave.md)
- [The copy of an SSE-S3 object is stored unencrypted](copy-loses-encryption.md)
- [A deletion of `policy.json` undoes a concurrent `policy set`](deleted-policy-undoes-rule-in-transit.md)
- [The trash gets the name of a key after its purge](purge-misses-late-record.md)
- [A restored `erasures.json` erases pinned blocks](restored-erasure-log-drops-pins.md)
- [`trash restore` restores an earlier version than the last deleted one](reused-copy-is-not-the-newest.md)
- [One start with a wrong `--trash` blocks every restore of the bucket](unused-location-blocks-the-trash.md)
- [One client's HEAD made a worker discard valid credentials](bad-request-discarded-credentials.md)
- [DeleteObjects waited 30 s for each 32 keys of a store outage](bulk-delete-waited-in-turn.md)
- [Records of commit markers filled the metadata memory](marker-records-filled-metadata-memory.md)
- [Memory that waits for a client is not counted (open)](memory-that-waits-for-clients.md)
- [The outage lease leaves cached files unreadable, or stops the ring (open)](outage-lease-gaps.md)
- [Pins and quotas are not always kept (open)](pins-and-quotas-are-not-kept.md)
- [A rolling restart keeps the records of departed workers' views (open)](rolling-restart-keeps-departed-views.md)
- [A written file read at about 10 MB/s after a worker had gone silent](silent-worker-stalled-written-file.md)
- [A worker does not learn a bucket's region from status 307 (open)](temporary-redirect-hides-region.md)
- [Requests wait too long for a hung disk or a silent store (open)](waits-for-a-failed-dependency.md)
- [A replaced volume hid the mounts inside it](csi-replacement-hides-inner-mount.md)
- [A volume ignored the new key that the kubelet delivered](csi-volume-ignores-new-key.md)
- [An append dropped metadata while the file's creator kept it open](mount-append-drops-new-metadata.md)
- [A file that a container got by `subPath` kept its first version](mount-bound-file-stays-old.md)
- [A directory that the mount has emptied exists only there (open)](mount-emptied-directory-is-not-stored.md)
- [A failed listing was the end of the directory](mount-failed-listing-ends-directory.md)
- [After a listing, a new file was shown as the directory that it had replaced](mount-listing-hides-new-file.md)
- [An `fcntl` lock succeeded on a file that another mount had replaced](mount-lock-accepts-replaced-file.md)
- [A read or `stat` on a mount made a later first listing incomplete](mount-lookup-takes-first-listing.md)
- [A `flock` outlived its holder's close while other reads were slow](mount-release-waits-for-reads.md)
- [In a sidecar, a read-only descriptor returned bytes of two versions](mount-sidecar-reader-mixes-versions.md)
- [A pattern in a bucket's name raises `InvalidBucketName`](bucket-pattern-is-refused.md)
- [A download drops the ACL of the file that it replaces](download-drops-acl.md)
- [`OVERWRITE` in DuckDB keeps the old files if the URL ends in a slash](duckdb-overwrite-with-slash-keeps-old-files.md)
- [A failed commit replaces some parts of a published table](failed-commit-mixes-table.md)
- [A read that starts after an overwrite gets 412](new-read-after-overwrite-is-refused.md)
- [A client still misses its live endpoint](client-misses-its-live-endpoint.md)
- [A returned marker publishes nothing if it is deleted before the owner's lookup](deleted-marker-publishes-nothing.md)
- [DeleteObjects waits in turn while the store answers SlowDown (open)](throttled-bulk-delete-waits-in-turn.md)
- [The kill of a second writer dropped an immutable file that the first had closed](mount-kill-dropped-closed-immutable-file.md)
- [The check of each lock stopped a SQLite database in WAL mode](mount-lock-check-stopped-wal-database.md)
- [`/dev/fd/N` gave `ESTALE` after its own mount's `mv` or `rm`](mount-renamed-file-could-not-be-reopened.md)
- [A mount cannot enter some directories from the start of a store outage](mount-cached-file-unreachable-in-outage.md)
- [A failed rename takes its own multipart copy for another client's write](failed-rename-keeps-multipart-copy.md)
- [Another client's new checkpoint counts as the mount's own overwrite](replaced-checkpoint-counts-as-own-overwrite.md)
- [A late close makes an old checkpoint the newest](late-close-makes-old-checkpoint-newest.md)
- [A reader on another mount makes SQLite lose a commit](mount-reader-splits-wal-index.md)
- [The test of a pin under a quota timed out once (open)](quota-test-timed-out-once.md)
- [A slow disk stops all fetches of a worker that serves column queries](page-writes-hold-fetch-memory.md)
- [Two mounts both created one file with O_EXCL, and git lost an update](mount-exclusive-create-has-two-creators.md)
- [A fill with small files takes twice the CPU time](split-huge-page-loses-its-rest.md)
- [Lost views with listings were not reopened](lost-listed-views-are-not-reopened.md)
- [A killed writer's exit waited for the upload of each new file](killed-writer-waits-for-each-upload.md)
- [SQLite in WAL mode lost commits around its claim](wal-claim-has-gaps.md)
- [Idle clients multiply a stall](idle-clients-multiply-a-stall.md)
- [A short overflow fails writes and S3 reads](short-overflow-fails-writes.md)
- [Behind a firewall that forgets idle flows, writes fail](dropped-idle-streams-fail-writes.md)
- [One pause kept a worker on a contended machine out of the ring](one-pause-keeps-contended-worker-out.md)
- [Two mounts that selected WAL mode at once lost synced commits](two-mounts-select-wal-mode.md)
- [HEADs and LISTs fail while the store drops new connections, although open ones work](dialing-heads-ignore-idle-connections.md)
- [The test of a tree walk sometimes counts 21 HEADs for 20 directories](tree-walk-test-counts-a-revocation.md)
- [A refused part fails at once, or leaks a slot](refused-part-leaks-a-slot.md)
- [Concurrent globs exhaust the descriptors of a Python process](concurrent-globs-exhaust-descriptors.md)
- [Extents evict the columns that queries read, in a table larger than the cache](extents-evict-queried-columns.md)
- [The paths of a batch shared a new client's one hedge](batch-shares-one-hedge.md)
- [One slow shard slowed a cold start of 300 workers, and then stopped 111 of them](one-shard-slows-the-whole-bucket.md)
- [Clients that start together discard most of their handshakes](starting-clients-discard-handshakes.md)
- [An unused cluster still sent reports after 8 staleness bounds](lasting-sharers-outlast-the-idle-bound.md)
- [A SQLite reader on another mount rolls back a commit](mount-reader-rolls-back-live-journal.md)
- [A shutdown waits for a killed writer's uploads](shutdown-waits-for-killed-writers-uploads.md)
- [A SQLite backup is stored after its first page](sqlite-backup-is-stored-after-first-page.md)
- [SQLite loses commits in four cases that the claim does not cover](sqlite-claim-misses-four-cases.md)
- [The SQLite claim outlasts a transaction and a name](sqlite-claim-outlasts-transaction-and-name.md)
- [The test of zone-local reads fails when a worker counts as slow](zone-test-counts-a-hedge.md)
- [One saturated view server stops the whole ring, for good](one-saturated-view-server-stops-the-ring.md)
- [Starved workers keep rejoining a large ring (open)](starved-workers-keep-rejoining.md)
- [Behind a firewall that forgets idle flows, a large read takes 40 s](dropped-idle-connections-stall-reads.md)
- [Two slow workers stay in a ring of up to five](two-slow-workers-stay-in-a-small-ring.md)
- [The test of a missed direct write failed once (not traced)](missed-write-test-failed-once.md)

## Checks of release 0.2.0

Each was made by a model that had not written the change, and has the bugs that it found.

- [The trash](check-of-the-trash.md)
- [The delete guard and moves](check-of-the-delete-guard.md)
- [The mount](check-of-the-mount.md)
- [The Python package, and the meaning of requests](check-of-python-and-request-meaning.md)
- [Commit markers and strict reads](check-of-markers-and-strict-reads.md)
- [Cluster identity, pins and upgrades](check-of-identity-and-pins.md)
- [Checksums, and the promises under faults](check-of-checksums-and-promises.md)
- [The late fixes of the protocol](check-of-the-late-protocol-fixes.md)
- [The late fixes of the mount](check-of-the-late-mount-fixes.md)
- [The mount's streamed writes and page cache](check-of-the-streaming-mount.md)
- [The disk tier, read-ahead and zones](check-of-the-read-path.md)
- [The freshness rules](check-of-the-freshness-rules.md)
- [The protocol's changes together](check-of-combined-protocol-changes.md)
- [The attribute handover and the outage lease](check-of-the-handover-and-the-outage-lease.md)
- [The caching of written bytes](staged-bytes.md)
- [Admission and the circuit breaker](check-of-admission-and-the-circuit-breaker.md)
- [The last changes](check-of-the-last-changes.md)
- [First listings and revocation](check-of-first-listings-and-revocation.md)

## Coherence and listings

- [A late answer reported a change in the wrong direction](late-answer-reported-a-reversed-change.md)
- [A cached read waited for a paused store](cached-read-waits-for-paused-store.md)
- [Overlapping listings can leave an unchanged key uncached](overlapping-listings-leave-key-uncached.md)
- [Store requests stayed queued after a latency probe had ended](requests-stay-behind-ended-probe.md)
- [A replica that followed a new file's first read cost two HEADs](late-replica-costs-two-heads.md)
- [A crash behind a TCP proxy was detected only by silence](crash-behind-a-proxy.md)
- [A miss waited for one listing after another, and then for a takeover](miss-waits-for-overlapping-listings.md)
- [A call on a new connection waited a second longer for a broken link](new-connection-outlasts-broken-link.md)
- [The quick error of a hedged HEAD won over the other request's success](hedged-head-returned-quick-error.md)
- [A deleted bucket was still listed](deleted-bucket-still-listed.md)
- [A listing omitted a subdirectory in which a dirty range started](listing-omits-partly-dirty-prefix.md)
- [After a short page, the next listing of a new directory ended at 16 files](short-page-ends-next-listing.md)
- [A directory behind a long run of empty store pages could never be listed](long-run-of-empty-store-pages.md)
- [Lookups in many directories took a worker above its memory limit](many-directories-exceed-memory.md)
- [A listing beside a writer of commit markers never finished](marker-listing-livelock.md)
- [A stampede on a directory with many recent commit markers removed healthy workers](marker-stampede.md)
- [A marker that was rewritten within a second published only what preceded its first write](marker-with-equal-fingerprint.md)
- [The read-ahead of a listing took an ordinary gap for a jump, and a test was loosened for it](read-ahead-splits-at-false-jump.md)
- [GETs of an archived object failed other clients' HEADs and listings](refused-get-fails-head.md)
- [One refused write failed everyone's listings of its directory](refused-name-fails-listing.md)
- [A restored commit marker was shown with the data that the restore had replaced](restored-marker-precedes-its-data.md)
- [A new listing showed a restored marker without a sync](new-listing-ignored-shown-marker.md)
- [A worker forgot a restored marker once a listing had synced it](synced-marker-was-forgotten.md)
- [The default commit markers were from memory, and one was missing](unchecked-default-markers.md)
- [After a tree walk, the cache rejected its own continuation token](walk-issues-invalid-token.md)
- [A write through the cache made a later first lookup return 404](write-hides-first-lookup.md)
- [Each read of a marker under 6 s old synced its directory](young-marker-keeps-syncing.md)

## Attributes, blocks and pins

- [Old attributes were shown forever](attributes-cached-forever.md)
- [A late disk write restored attributes that a sync had ended](late-disk-write-restores-attributes.md)
- [A HEAD showed a later write, and the path then went back](attributes-of-a-later-write.md)
- [Deleted objects stayed pinned until nothing else could be](deleted-objects-stay-pinned.md)
- [Old versions of evicted files returned after a restart](evicted-versions-return.md)
- [Reads of large files waited for a hung disk](hung-disk-blocks-read-ahead.md)
- [`status`, `evict`, `pin` and `preload` waited for a hung disk without a limit](hung-disk-blocks-commands.md)
- [A hung disk tier made writes hang](hung-disk-blocks-writes.md)
- [A worker with a hung disk stayed in the ring, and its cold reads hung](hung-disk-stays-in-ring.md)
- [A worker on a frozen disk does not exit (a limit of the kernel)](frozen-disk-delays-exit.md)
- [A join during a drain stranded blocks](join-during-drain-strands-blocks.md)
- [A large listing evicted pinned blocks](listing-evicts-pinned-blocks.md)
- [Every new view of a file ended its cached attributes](new-views-end-attributes.md)
- [The search for deleted pinned objects made a first listing omit files](pin-search-hides-first-listing.md)
- [Replacing the only worker lost the pins](pins-lost-with-the-only-worker.md)
- [`preload` did not name all that it had left out](preload-omits-failures.md)
- [A stat could fail with the error of another client's GET](stat-shares-refused-probe.md)

## Writes

- [A large PUT with a false condition got 503 instead of 412](false-condition-answered-503.md)
- [An abandoned mutation undid a later acknowledged write](late-mutation-undid-later-write.md)
- [A delete with `If-Match: *` got 501 on MinIO despite the flag](delete-of-any-version-got-501.md)
- [A store that is not strongly consistent was accepted](inconsistent-store-was-accepted.md)
- [The start-up probe left objects on MinIO](probe-left-objects.md)
- [A worker's rejected store credentials looked like its clients' fault](store-credentials-blamed-on-clients.md)
- [Overwrites failed for good after the spool directory was removed](lost-spool-directory.md)
- [Overlapping writes to one key failed after 60 s](overlapping-writes-failed.md)
- [One unanswered copy blocked its client for 15 minutes](silent-copy-blocks-client.md)
- [A PUT that took the store over 60 s timed out in boto3](slow-store-timed-out-upload.md)
- [An unrequested `100 Continue` failed s3cmd and hung clients behind nginx](unrequested-100-continue.md)
- [Uploads reached the store without a checksum](uploads-without-checksum.md)
- [A correct upload got 400 if its encoding was damaged on the way to the store](damaged-framing-blamed-on-client.md)
- [A large upload to a missing bucket got 503 on versitygw](interrupted-upload-hid-its-rejection.md)
- [A write at a worker that is cut off from its peers seemed to wait without a bound](write-at-a-cut-off-worker.md)

## The S3 endpoint and its read guard

- [The release's store permissions do not allow a multipart copy](copy-needs-permission-for-tags.md)
- [The S3 endpoint deviates from HTTP in three responses](endpoint-deviates-from-http.md)
- [A bulk delete that the workers refused looked successful](failed-bulk-delete-looked-successful.md)
- [A move of a directory over S3 deleted files that it had not copied](directory-move-deletes-unlisted-files.md)
- [A repeated delete removed the version that its refusal had protected](repeated-delete-removes-unread-version.md)
- [Another endpoint, a restart or an eviction left a client unguarded](guard-records-were-per-endpoint.md)
- [A condition with a control byte got 503](invalid-condition-got-503.md)
- [pyarrow lost rows when it had a file's size from an outdated listing](listed-size-truncated-reads.md)
- [Multipart uploads failed for keys that are not XML text](multipart-key-was-not-xml.md)
- [A server-side move stored a truncated copy and deleted its source](multipart-move-stored-truncated-copy.md)
- [A correct multipart copy stayed refused after a sync](part-copy-refused-after-listing.md)
- [A correct range stays refused after a new listing and a whole GET](range-stays-refused-after-new-listing.md)
- [The read guard lost or misread its records](read-guard-gaps.md)
- [On MinIO, a copy through the cache made an earlier reader's delete fail with 412](unconditional-copy-caused-refusal.md)
- [A copy and a removal deleted an undeleted file that the copy had missed](undeleted-file-counted-as-written.md)
- [A copy within the store admitted the delete of a later direct write](copy-admitted-delete-of-later-write.md)
- [A rewrite of equal bytes made the read guard miss a direct write (partly open)](equal-rewrite-disabled-read-guard.md)
- [A rerun that wrote equal bytes counted as a new direct write (open)](equal-rewrite-caused-refusal.md)
- [The retry of an applied PUT counted as a direct write (open)](retried-put-counted-as-direct-write.md)
- [A failed write made a later direct write count as a write through the cache](failed-write-hid-direct-write.md)
- [A rewrite just after a direct restore admitted the delete of an omitted file](rewrite-hid-restored-version.md)
- [A failed probe of the store's clock counted as no lag](failed-clock-probe-meant-no-lag.md)
- [A backward step of the wall clock turns a write through the cache into a 412 (open)](backward-clock-step-causes-refusal.md)
- [A copy from an invalid key lost the store's error code](copy-lost-error-code.md)
- [A walk of many directories evicted the record of its own first listing](evicted-pages-lost-omissions.md)
- [Repeated listings of one directory caused needless refusals of deletes](repeated-listings-evicted-their-pages.md)
- [The read guard cannot tell some right requests from wrong ones (open)](read-guard-ambiguous-requests.md)
- [A refused bulk delete looked successful](refused-bulk-delete-looked-successful.md)
- [A tab in a metadata value got 403](tab-in-metadata-was-rejected.md)
- [A multipart move dropped the tags](tags-were-invented.md)
- [A relay answered the read guard in place of the owner](relay-answered-for-the-owner.md)

## The store client

- [Listings on MinIO ended early, skipped keys and showed empty directories](minio-listings-incomplete.md)
- [On MinIO, an object hid the keys under its name](minio-object-hides-directory.md)
- [On MinIO, a delete marker hid the keys under its name](minio-delete-marker-hides-directory.md)
- [On MinIO, the overwrite of a hidden key got 409 unless its ETag was cached](minio-overwrite-of-hidden-key-refused.md)
- [On versitygw and MinIO, one object had several keys](store-takes-one-key-for-another.md)
- [A short stall of the store deadlocked a worker's fetches](resumed-body-deadlock.md)
- [The limit on store connections collapsed and stayed low](store-connection-limit-collapsed.md)
- [The offset of the store's clock was added twice](clock-offset-was-added-twice.md)

## Overload and memory

- [Huge memory and disk limits crashed a worker](huge-limits-crashed-a-worker.md)
- [Two abandoned requests put admission into a lasting collapse](admission-baseline-collapse.md)
- [Admission stays at its minimum for calls that are always slow](admission-stays-at-its-minimum.md)
- [Admission lets go of a saturated worker whose clients never time out](saturated-worker-without-timeouts.md)
- [Reads failed while a proxy closed one worker's store connections](proxy-closes-store-connections.md)
- [Reads were refused long after an audit's throttling (no stuck state)](refusals-after-audit-overload.md)
- [A ring that is short of CPU collapsed after a cold start or a prefix sync](congested-ring-collapses.md)
- [Ring changes and overloads on workers that are short of CPU](large-ring-on-one-machine.md)
- [An overloaded worker of under 192 MiB exceeds its memory limit (open)](small-workers-exceed-their-limit.md)
- [Clients take every file descriptor of a worker](clients-take-every-descriptor.md)
- [One access key's large cold reads failed another's small reads](large-reads-starve-small-reads.md)
- [One access key takes all requests or connections of an endpoint](one-access-key-takes-an-endpoint.md)
- [One access key's excess makes admission refuse other keys' calls](one-keys-excess-refuses-others.md)
- [The end of one overload starts the next](release-starts-the-next-overload.md)
- [A takeover started every overloaded worker's backlog at once](takeover-started-every-backlog.md)
- [Slow readers took five times the memory limit](slow-readers-memory.md)
- [A store with 25 connections stalled all reads for 15 s](few-store-connections-stalled-reads.md)
- [Slow uploads held admission and store connections (partly open)](slow-uploads-blocked-other-writes.md)
- [Small writes starved the queued PUTs of their key](lock-timeout-starved-queued-puts.md)
- [On MinIO, a streamed PUT blocked the reads of its key](stream-blocks-reads-on-minio.md)
- [A streamed PUT made other writers of its key wait for minutes (partly open)](stream-held-key-lock.md)
- [Streamed uploads took all connections of a store that has few](streams-took-store-connections.md)
- [A stream after an early rejection used up the time for resends](stream-used-up-send-window.md)
- [Stalled XML bodies blocked every other access key](stalled-xml-blocked-other-keys.md)

## Membership, clusters and drains

- [A slow store kept a worker out that had left for its connections](slow-store-kept-drained-worker-out.md)
- [SIGTERM to every worker failed long uploads](cluster-stop-fails-long-writes.md)
- [SIGTERM and `drain` failed long writes](drain-fails-long-writes.md)
- [A drained worker kept an idle client from following a new peer secret](drained-worker-blocks-new-secret.md)
- [A drained worker kept a client from asking its endpoints](drained-worker-hides-endpoints.md)
- [A tiny staleness bound, or an ID that is not UTF-8, made a worker panic](flag-values-panic.md)
- [Health checks hung while a worker waited for the store](health-checks-wait-for-store.md)
- [A worker of another cluster served an idle client](other-cluster-at-reused-address.md)
- [A worker that was refused for its settings took the ring](refused-worker-took-the-ring.md)
- [A restore within one epoch froze the ring](restore-within-an-epoch-froze-the-ring.md)
- [A restored ring document split the cluster into two serving rings](restored-ring-document-splits-the-cluster.md)
- [Clients never adopted a restored ring](restored-ring-strands-clients.md)
- [A virtual machine that was resumed with its clock stopped showed old versions](resumed-virtual-machine.md)
- [A rollback stranded clients that had an endpoint without a worker](rollback-strands-clients.md)
- [A carriage return in `--control` formed a second ring](carriage-return-formed-second-ring.md)
- [A list option with a line break kept only its first line](list-option-dropped-later-lines.md)
- [A stopping worker failed its writes with an outdated ring](stopping-worker-had-outdated-ring.md)
- [The rollback failed with a shared configuration file, and had no step for `up`](rollback-steps-were-incomplete.md)
- [A returning worker restored removed pins](returning-worker-restored-pins.md)
- [A backup at a former store URL got a client's writes](backup-at-former-url-got-writes.md)
- [An acknowledged pin lost to an earlier unpin](pin-lost-to-earlier-unpin.md)
- [An idle client took two changes of its cluster for another cluster](idle-client-missed-two-changes.md)
- [Workers of two builds with ring format 3 stalled reads](mixed-builds-stalled-the-ring.md)
- [During a store outage, `drain` said that the worker had left the ring](drain-reports-removal-early.md)
- [A worker outside the ring names no member, and misses `evict`](workers-outside-the-ring.md)
- [`up` misapplied configured datasets and an earlier cluster's variables](up-settings-from-other-sources.md)
- [`up` dropped the user's own `RINGCACHE_TLS_CA`, and then waited without a word](up-dropped-exported-authority.md)
- [`up --config` ignored the worker's table](up-ignored-worker-table.md)
- [`up` without TLS failed in a shell that had used a cluster with TLS](up-failed-after-tls-environment.md)
- [Reads in faults exceed the stated delays (open)](reads-in-faults-exceed-stated-delays.md)
- [A second worker with one ID replaced a live one](second-worker-replaced-the-first.md)
- [An emptied control prefix left two peer secrets](two-peer-secrets.md)
- [An unanswered worker on a copy of the store forwarded writes to the original](unanswered-worker-on-a-copy-forwarded-writes.md)
- [Workers with unequal staleness bounds or commit markers served together](unequal-staleness-bounds-and-markers.md)
- [A worker that nobody could reach took the ring](unreachable-worker-took-the-ring.md)
- [A worker on a restored copy of the store joined the original ring](worker-on-a-copy-of-the-store.md)
- [A worker that could not accept connections stayed in the ring](worker-that-could-not-accept-stayed-in-the-ring.md)
- [A worker that could not open store connections stayed in the ring](worker-without-store-connections.md)
- [Two broken links of one worker failed cached reads](second-relay-was-never-tried.md)

## Keys and certificates

- [A certificate's expiry stalled that worker's paths for 18 s](expired-certificate-stalls-paths.md)
- [Certificates that expired seconds apart failed accepted writes](staggered-expiries-failed-writes.md)
- [A gateway's expiry metric ignored its intermediate certificate](gateway-metric-ignored-chain.md)
- [A worker with an expired certificate stayed in the ring](expired-certificate-stays-in-ring.md)
- [One `[[Key]]` in a keys file dropped the `[[key]]` tables before it](letter-case-drops-keys.md)
- [A client key reached another cluster's control objects](neighbor-control-objects.md)
- [A key that was replaced and restored stayed denied on open connections](restored-key-stays-denied.md)
- [A revoked store key kept its access through the workers](revoked-store-key-stays-valid.md)

## The mount

- [An append on the mount dropped the object's tags and storage class (partly open)](mount-append-drops-tags.md)
- [A refused write made a tagged SQLite database unreadable](mount-refusal-made-database-unreadable.md)
- [An append after a failed removal dropped the tags](mount-failed-removal-skips-tag-check.md)
- [An append or an exclusive file on the mount replaced another client's write](mount-append-replaces-other-write.md)
- [A close on the mount outlasted --timeout forty times](mount-close-outlasts-timeout.md)
- [A descriptor that is passed to an older process did not keep a file from being emptied (partly open)](mount-descriptor-in-older-process.md)
- [Every directory on a mount had the time of the mount's start (partly open)](mount-directory-time-was-constant.md)
- [A writer that crashed or was killed emptied a file on the mount](mount-dying-writer-replaces-file.md)
- [The mount stored an emptied file after its close, over a later write](mount-emptying-replaces-later-write.md)
- [On the mount, a direct write under an absent directory was missed at its first lookup (partly open)](mount-first-lookup-under-absent-directory.md)
- [The mount forgot a failed write, and a failed close](mount-forgets-failures.md)
- [The mount reported success while an earlier attempt was pending](mount-hides-pending-attempt.md)
- [A signal to one process discarded the file of another on the mount](mount-kill-discards-live-file.md)
- [A killed job's partial file still replaced a good one on the mount](mount-killed-job-stores-partial-file.md)
- [A rename or an append stored the partial file of a killed job that a launcher had started](mount-killed-job-of-launcher.md)
- [A killed job's partial file replaced a rerun's equal output on the mount](mount-killed-job-replaces-equal-rerun.md)
- [A write on the mount took 143 s, in the queue of its directory's lock](mount-writes-queue-on-directory-lock.md)
- [The stat of a directory used up the first listings of its subdirectories](mount-stat-takes-first-listing.md)
- [A listing beside an open new file made old files undeletable on the mount](mount-listing-beside-new-file.md)
- [One lost reply stopped an appender on the mount for good](mount-lost-reply-blocks-appender.md)
- [The mount misjudged uploads with an unknown outcome](mount-misjudges-unknown-upload.md)
- [Two files on the mount shared an inode number](mount-files-share-inode-number.md)
- [mkdir of one name succeeded on two mounts](mount-mkdir-not-exclusive.md)
- [A move out of the mount deleted a direct write that it had not copied](mount-move-deletes-missed-write.md)
- [The mount's nodes kept outdated paths and flags](mount-nodes-keep-old-paths.md)
- [A write by a killed job's child made the rerun's rename fail on the mount](mount-orphan-blocks-rename.md)
- [A live job's rename succeeded without its output on the mount](mount-rename-drops-live-job.md)
- [On the mount, a slow or unreachable store broke lookups that the cache had answered](mount-probe-fails-cached-lookup.md)
- [A rename on the mount published the earlier bytes of an emptied file](mount-rename-of-emptied-file.md)
- [A rename on the mount publishes a file without the changes to its mapping (open)](mount-rename-omits-dirty-mapping.md)
- [A read-only SQLite connection on the mount goes back to older rows (open)](mount-read-only-sqlite-goes-back.md)
- [A rename on the mount copied a source twice, and published markers early](mount-rename-order.md)
- [A directory rename on the mount published the marker of a run that it had not listed](mount-rename-publishes-later-marker.md)
- [SIGTERM to a mount cut off a writer, or removed a newer mount](mount-shutdown.md)
- [A handled signal fails the emptying of a file outside the mount's PID namespace (open)](mount-signal-fails-emptying.md)
- [A write with O_SYNC stored a killed job's partial file over a later write](mount-synchronous-append-stores-killed-job.md)
- [Writes beside a shared mapping of the same page were lost](mount-write-beside-mapping.md)
- [The child of a killed opener replaced the writes of other opens on its mount](mount-writing-orphan-replaces-append.md)
- [A dead job's partial file replaced a later write, through its idle orphans](orphan-kept-a-killed-overwrite-attached.md)

## Python

- [A chained IterableFileDataset ignored set_epoch](chained-dataset-ignores-epoch.md)
- [Two more kinds of cleanup in Python stored partial files](cleanup-in-wrapper-or-thread.md)
- [pyarrow's destructor and a coroutine's cleanup stored partial files (partly open)](destructor-or-coroutine-stored-partial-file.md)
- [Under simplecache::, partial files were stored or served, and compressed ones were lost](local-cache-stored-partial-files.md)
- [A local cache served old or partial copies (partly open)](local-cache-served-old-copies.md)
- [Under a local cache, exists, get, upload and listings skipped the file system's rules](local-cache-skipped-checks.md)
- [An append under a local cache undid other writes](local-cache-append-undid-writes.md)
- [An expired copy was served from an earlier cache directory](expired-copy-in-earlier-directory.md)
- [Two threads' appends in a transaction lost a row](concurrent-appends-in-transaction.md)
- [A refused append advised a retry that failed its transaction](refused-append-advised-retry.md)
- [Appends in an inner cache's transaction undo another write (open)](inner-transaction-appends-undo-write.md)
- [An outer cache serves a write that was rolled back (open)](outer-cache-serves-rolled-back-write.md)
- [open_files and transactions stored a commit marker before its files (partly open)](python-blocks-stored-markers-first.md)
- [A process that was forked in a transaction lost its writes](fork-lost-writes-in-transaction.md)
- [After an upgrade in place, Python's mv and cp succeeded without effect](upgraded-sidecar-ignored-move.md)
- [A transaction that ended in cleanup stored a file that was still open](transaction-in-cleanup-stored-open-file.md)
- [fsspec's transfers of two lists omitted files](transfer-of-two-lists-omitted-files.md)
- [close discarded a file for an exception raised before its open](close-discards-for-older-exception.md)
- [Python discarded a file that was closed during sys.exit(0)](close-during-successful-exit.md)
- [IterableFileDataset skipped or repeated samples](dataset-skips-samples.md)
- [sys.exit(0) after an interrupt stored a partial file](exit-after-interrupt-stores-partial-file.md)
- [fsspec's walk omitted keys with two slashes in a row](fsspec-omits-double-slash.md)
- [An independent range was refused on every retry](independent-range-refused-indefinitely.md)
- [Cleanup in Python stored partial files](python-cleanup-stores-partial-file.md)
- [A failed read in Python consumed bytes, and a fork could hang on a reader](python-failed-read-skips-bytes.md)
- [A failed write from Python reported success](python-failed-write-reports-success.md)
- [Python calls reported the wrong outcome](python-misleading-outcomes.md)
- [A retry after VersionChangedError returned mixed rows](retry-mixes-versions.md)
- [fsspec's rm listed directories one after another](rm-lists-serially.md)
- [set_epoch right after iter(loader) changed that iteration](set-epoch-overtakes-persistent-workers.md)
- [A compressed file from fsspec.open(...).open() was never stored](python-compressed-file-not-stored.md)
- [Python's writer misjudged seven kinds of close](python-close-misjudged.md)
- [After a failed transaction, Python's writes were not stored](python-writes-after-failed-transaction.md)
- [Python copied a relisted commit marker without a check](python-relisted-marker-unchecked.md)
- [Python's transfers refused tuples of paths](python-tuples-of-paths.md)
- [Python's get and rm deleted direct writes that were not copied](python-get-then-rm.md)
- [A second DataLoader chose the epoch of the training dataset](second-loader-chooses-epoch.md)
- [Python's tls=False did not override tls-ca in a configuration file](tls-argument-and-config-file.md)
- [An archive of fsspec's ZipFileSystem was never stored](zip-archive-was-discarded.md)

## The Go client, the CLI, copies and moves

- [`ringcache sync` reported success for a missing bucket](sync-of-missing-bucket-succeeded.md)
- [Concurrent moves of equal bytes to one name failed with 409](concurrent-moves-conflict.md)
- [A tree copy failed beside a Delta writer](copy-beside-delta-writer.md)
- [Copies and moves overwrote their own sources and results](copy-overwrites-its-source.md)
- [A download replaced a link, or appended its summary to the bytes](download-replaces-link.md)
- [Go's FS was denied with a grant on a nested prefix](go-fs-denied-by-ancestor.md)
- [Go's FS showed a directory that an object hides](go-fs-shows-hidden-directory.md)
- [Tree copies published the commit marker before the data](marker-copied-before-data.md)
- [Tree copies published the marker of a run that they had not listed](marker-of-an-unlisted-run.md)
- [On MinIO, the copy of a commit marker loses its storage class (open)](copied-marker-loses-storage-class.md)
- [cp -r copied the marker of a run published between two pages](marker-on-a-later-page.md)
- [A move kept a rewritten marker and deleted its files](move-deletes-files-of-kept-marker.md)
- [A move watched one commit marker per directory](move-watches-one-marker.md)
- [A failed copy had written the later commit markers of its directory](marker-precedes-earlier-marker.md)
- [A failed deletion leaves gaps in a table's log (open)](failed-deletion-leaves-gaps-in-log.md)
- [With a lagging store clock, a copy published a marker over part of a run](marker-age-by-host-clock.md)
- [A copy wrote a custom commit marker although that of a default one had failed](custom-marker-before-default-marker.md)
- [A move deleted a version that it had not copied](move-deletes-uncopied-version.md)
- [Python could not move on a store without a conditional DELETE, even with the flag](move-refused-despite-flag.md)
- [A recursive move still truncated a restored source, or one from a long upload](move-truncated-listed-source.md)
- [Ranges of one file came from two versions in Go and Python](ranges-of-two-versions.md)
- [rm -r of a directory and one under it failed](rm-of-nested-directories.md)
- [Spaces broke an endpoint list and a printed key](spaces-in-endpoints-and-keys.md)
- [A move of a tagged object onto equal bytes fails after its copy](tagged-move-onto-equal-bytes.md)
- [A failed copy in Go, or an interrupted pipe, stored a truncated object](truncated-copy-is-stored.md)

## Tools and tests

- [`up` with TLS exported `http://` endpoints](up-with-tls-exported-http.md)
- [`bench worker-death` killed an unrelated process](bench-killed-unrelated-process.md)
- [Benchmark scenarios ignored the `[bench]` table](bench-table-ignored.md)
- [What the fixes cost the default mix](cost-of-the-fixes.md)
- [The checks outside CI, on the last fixes](final-checks.md)
- [`up` undid a replaced dataset when it restarted the emulator](emulator-restart-reverted-dataset.md)
- [The test of the benchmark's checker depends on the machine's speed](mix-test-depends-on-machine-speed.md)
- [Verdicts on the limits and failures that were on record at 64f86ac](recorded-bugs.md)
- [A long listing on a store with 25 requests a second is slow or fails](throttled-listing-is-slow-or-fails.md)
- [A resized dataset kept its ETags](resized-dataset-kept-etags.md)
- [Three tests failed when a worker stalled for a second](tests-fail-when-a-worker-stalls.md)
- [`verify` failed on a healthy cluster, with refused deletes](verify-failed-on-refused-deletes.md)
- [verify passed an endpoint on which no delete worked](verify-trusted-refused-writes.md)
- [`verify` passed workers with a staleness bound of an hour](verify-missed-staleness-bound.md)
- [Tests were loosened or deleted between 39ab335 and 64f86ac](weakened-tests.md)
- [Full runs of the checks each failed another test](flaky-checks.md)
- [Network jitter hides a stalled worker](jitter-hides-a-stalled-worker.md)
- [The known issues of ring changes and overload, row by row](open-issues-of-ring-changes.md)
- [A check of the changes for large rings and sustained overload](check-of-faults-and-flaky-tests.md)
- [Check of the queued disk writes, the loans and the huge-page arena](check-of-queued-writes-and-loans.md)
- [Check of roles, volumes and the chart](check-of-roles-and-volumes.md)
- [Check of the last losses and of the mount's savings](check-of-the-last-losses.md)
- [Check of the poller, compared listings and withheld pages](check-of-the-poller-and-compared-listings.md)
- [A quota evicted pins at a join](quota-evicted-pins-at-a-join.md)
- [Check of the mount's range cache, a directory's stat and failed saves](check-of-the-range-cache-and-failed-saves.md)
- [Check of the cold start's changes](check-of-the-cold-start.md)
- [Review of six changed tests](review-of-replaced-tests.md)
- [Check of 0.1.0's tests, the mount's `mkdir` and admission in a takeover](check-of-compatibility-and-takeover-admission.md)
