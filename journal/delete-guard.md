# One delete guard, on records alone

## Problem

The rule "do not delete a version that the client can have missed" existed three times: in `s3/readguard`, the mount and the sidecar. Each had
its own record and its own estimate of the store's clock, and they disagreed. After a failed clock probe, S3 assumed 15 minutes of lag, the mount kept its
previous value, and the sidecar refused. S3 and the mount also summarized evicted records, and refused whatever those could have omitted.
That lost data anyway (L2 to L6), and refused most deletes of a client that lists many directories.

The [trash](../docs/operations/trash.md) now keeps every recent direct write that is deleted. So the guard no longer has to be complete.

## Design

`internal/readhistory` has one `Record`, one table of listings, and two pure decisions, `judgeRead` and `judgeOmission`.

| Evidence | Verdict |
|---|---|
| A read of another version, or a listing without this one, at most 2 s before its Last-Modified or later, and no write through the cache explains it | Refuse |
| Any other read of another version | Retain: the delete asks for a copy with the reason `missed` |
| Such a listing, if it is too old to refuse, or no listing has revealed the version | Retain |
| None | Admit. The worker's own rule still copies a recent direct write. |

Times are monotonic. A record is converted to the store's clock by the `Date` of the HEAD that fetches the store's version, so there is no probe.
A time that crosses processes travels as an age. The guard of ranges cannot wait for a HEAD, and converts by the host's wall clock at the moment of its decision.

The interfaces supply the client's identity, the records' lifetime and the error. S3 keeps what only it needs: the second record at the owner and its successor,
and the state after a refusal, by which rclone's HEAD does not end it.

**Removed:** three clock estimators in the delete path, both summaries of evicted records with their allowances for slow uploads, the rule that a replaced page has shown
every version, the mount's own table of listings, the second connection of the mount and of the sidecar, and three fallbacks for workers of earlier releases.

## Options

| Option | Verdict |
|---|---|
| Drop the records of listings, and leave those deletes to the trash | Rejected. `aws s3 sync` and `aws s3 rm` would exit with 0 and nobody would restore the file. It would remove about 450 lines and all of N9. |
| Refuse for a listing only if the client has also read a file under it | Rejected for the same reason: `aws s3 sync` reads nothing if the outdated listing matches its destination. |
| One lifetime for all records | Rejected. With S3's 15 minutes, a mount's `mv` of a large tree loses its refusal. Without a limit, an S3 poller could never delete an unread file. |
| Retain only if no write through the cache explains the other version | Rejected. That explanation is exactly what fails in L4, where the log has the version but it was restored directly. The cost is a copy and a warning when a client deletes a file that another has rewritten since its read. |
| A HEAD before every delete of a listed file, to warn if both listings were outdated | Not built. It makes three store requests of two. That version is retained with the reason `deleted`, without a warning. |
| Date a record by the start of the HEAD instead of its response | Rejected on paper. A HEAD that queues for 10 s would widen the refusal by 10 s. A response that is delayed after its `Date` narrows it instead, which gives Retain. That [lost refusals](bugs/check-of-the-delete-guard.md), so both bounds are used now. |

## Wrong guesses

**One explanation for all interfaces.** S3 excused an outdated read if the owner had replaced either of the two versions, and the mount if the owner had written the current one.
I took the union. `TestWritePath/*/move-file` then deleted an unread direct write, because the same bytes had been deleted through the cache in the second before the read.
It had already landed: my filter of the mount's tests had missed that case. The question about both versions exists for concurrent reads, and is wrong for a delete, whose HEAD
follows the record. A delete now asks only about the version that was read. One case is still weaker on the mount than before: the read version's bytes were replaced through the cache
and written again within 1 s before the read. That delete was retained as `missed`, until [the check](bugs/check-of-the-delete-guard.md) restored its refusal and two others.

**That the code would shrink.** The review expected 600 fewer lines. Without tests, the guard had 2,395 lines in the three interfaces and `writethrough/cluster.go`, and has 2,503.
The old files lost 736 lines, and the shared package has 844 with its glue: it keeps every refusal of the three that rested on a record, and adds the third verdict,
the conversion of times between processes, and a documented interface.

## N9: refusals beside a lister

boto3 on one worker of 128 MiB, 60 s a run, three runs of each build. All clients have one identity, and the deleter never reads.
The workload is mine, since the find has no script.

| Scenario | `64f86ac` | `e32fee3` | Now |
|---|---|---|---|
| One thread lists 1,000 keys twice a second, a direct writer overwrites about 15 a second, and two threads delete random ones | 0% (one run) | 34.9, 35.0, 32.6% | 33.1, 33.5, 33.9% |
| The same, while two more threads list many other directories | | 35.6, 36.3, 34.2% | 33.2, 33.1, 33.3% |
| The deleted files were written just before the first listing, which has them all. Three threads list many other directories. | | 74.6, 69.5, 72.1% | 0, 0, 0% |

The refusals without a record are gone. The others did not fall, and cannot by records: each deletes an unread version that a listing of the same client omitted and a later one revealed.
Those are the requests of `aws s3 sync` and `aws s3 rm`. Only a finer identity or dropping the rule would help, so the remedy is an access key for each program, or a strict listing.

## Other needless refusals

| Refusal | Now |
|---|---|
| After a backward step of the wall clock | Fixed: `TestStepOfTheWallClockChangesNoVerdict`, which fails with wall times |
| After thousands of listings, also of a rewrite with equal bytes | Fixed: `TestDeletesAfterLostRecords` |
| A write whose report or response was lost counts as direct | Stays. The record is real, and nothing shows who wrote the version. |
| A range at an earlier listed size; a copy of a rewritten file's start | Stay. They prevent mixed or truncated reads, which the trash cannot undo. |

## Checks

| Row | Test, each of which restores the bytes | Fails if |
|---|---|---|
| L2 | `TestMissedVersionIsRetained/{RecordsLostInRestart,ListingAtOtherEndpoint,PartialCopyOfSlowUpload}` | The worker exempts every version |
| L2, later rewrite | `…/LaterRewrite`, with the warning | Retain is not sent |
| L3 | `…/SlowUploadAfterEvictedListing` | The worker exempts every version |
| L5 | `TestNamespace/{move-across-remount,move-beside-reader}` | The same |
| L6 | `TestVersionThatAnOldListingOmittedIsRetained`, with the mount's calls on a real cluster and its 10 minutes shortened | Retain is not sent |

**Refusals that became the trash.** The scripts of `TestDeletesAfterEvictedPages` and two cases of the mount's evicted records expected a refusal without a record. Such a delete is now admitted.
That is as safe for the bytes: a listing can only have missed a direct write of the last staleness bound, and the worker copies any direct write under 7 days old.
The move no longer fails, though, so someone has to notice the missing file.

**Reproductions.** 17 scripts on moves, deletes and the read guard hold. None of them looks in the trash. They are `s3/{multipart_move_truncates,read_guard_gaps,write_through_causes_refusal,metadata_update_goes_back}`,
`clients/{01,10,11}`, `mount/{move_guard_gaps,move_with_listing,rename_back_loses_file}` and `leads/{aws_move_reverts_metadata,cached_absence_unguards_delete,guard_stat_hides_first_lookup,go_failed_copy_is_stored,marker_before_data,rename_deletes_uncopied_version,s3fs_move_truncates}`.
`clients/05` stops at its intended refusal, as on `e32fee3`.

**Audit.** One run of `takeover` with `-all-interfaces`, 120 s on three cores: 21,786 writes, three refused deletes, none of them needless, and no violation.

## Why the records allow N9 no lower

A refusal in N9 has this trace from one identity: a listing that lacks version v of a key after its write began, a later listing that has v, no read of v, and a DELETE. Two runs give it.

| | The first listing | The second | The DELETE | Right answer |
|---|---|---|---|---|
| A | A poller | The poller | A cleanup that means any version | Admit |
| B | `aws s3 sync`, which finds nothing to copy | `aws s3 rm --recursive` | The same program | Refuse: v was never copied |

Every further field of a request was tried on paper as a way to tell them apart. Each fails for a B that real programs produce.

| Evidence | The B that has A's value |
|---|---|
| Many listings have shown v | The same two commands beside that poller, or with an `aws s3 ls` and a dry run between them |
| One connection got both listings | A script that copies and removes with one client |
| The DELETE's connection has never listed | Any pool of connections, as in `aws s3 rm` |
| No file under the prefix was read | A `sync` whose destination matches the outdated listing |
| Long after the omission | A `sync` of a large tree |

So a rule that admits an A admits its B, whose job then exits with 0 while its only copy expires in the trash. That is 79 to 84% of the refusals ([measured](bugs/check-of-the-delete-guard.md#n9-cannot-fall)).
The rest are listings up to 2 s before Last-Modified. There, the records are equal to those of a real omission, because `Date` and Last-Modified have whole seconds and need only agree within 3 s, and the page
can rest on a LIST from 30 s earlier. What does differ is already used: the address, the access key and the `User-Agent`. With any of them distinct, the rate is 0%.
