# The outcome of each known loss and wrong answer

At e32fee3 the README listed 22 ways to lose data (L1 to L22, in its order) and 19 wrong answers (W1 to W19). The list had grown from 27 rows while it was fixed
case by case, because each fix guessed what a caller meant. Release 0.2.0 replaces the guesses by three things: a [trash](trash.md), [strict reads](strict-reads.md),
and refusals of what cannot be made safe. A model that had not written the change confirmed each row that ends as the reference's behavior, an assumption or open.

| Row | Case | Outcome | Test |
|---|---|---|---|
| L1 | A late write on a store that ignores conditions | Refused by default; **open** with the flag | `TestKnownIssuesOfStores/LateDelete` |
| L2, L3 | An S3 move whose record is lost or evicted | Retained | `TestMissedVersionIsRetained` |
| L4 | Python removes a restored version | Retained | `test_rm_loses_no_restored_write_after_an_outdated_read` |
| L5 | A move across mounts, or beside a reader | Retained | `TestNamespace/move-across-remount`, `/move-beside-reader` |
| L6 | A move after an old listing | Retained | `TestVersionThatAnOldListingOmittedIsRetained` |
| L7 | A killed writer in another PID namespace | Retained | `TestWritePath//crashed-writer`, `//killed-overwriter` |
| L8 | A failed truncation, or a mapping after the last close | Fixed; **open** for a refused mapping, whose content is saved | `TestWritePath//failed-truncation`, `TestKnownIssuesOfMount/refused-mapping-after-close` |
| L9 | Python removes what another process read | Retained | `test_rm_after_an_outdated_read_of_another_process_keeps_the_unread_version` |
| L10 | A cleanup closes a partial Python file | Retained | `test_destructor_of_an_arrow_stream_loses_no_version` |
| L11, L13 | Appends under fsspec's local caches | Refused | `test_opening_for_writing_is_refused` |
| L12, W10 | Transactions of nested local caches | Refused | `test_transaction_of_each_nested_cache_is_refused` |
| L14 | Go's `Close` after a failed copy | Retained; fixed with `Commit` | `TestRetention`, `TestFailedCopyBeforeCommitStoresNothing` |
| L15 | A move deletes a rewrite of equal bytes | Same as the store | `TestMover/deletes_an_equal_rewrite,_as_the_store_does` |
| L16 | A descriptor in a socket's queue | Retained | `TestWritePath//descriptor-in-socket-queue` |
| L17 | A truncation in doubt | Fixed | `TestWritePath//truncation-in-doubt` |
| L18 | Tags after a change in place | Fixed; assumes no tagging during the upload | `TestNamespace/properties` |
| L19 | A marker's storage class on MinIO | Fixed | `TestClusterOnMinIO/CopiedMarkerKeepsItsStorageClass` |
| L20 | A copy of the store at the original's URL | Refused | `TestCopyAtOriginalStoreURLGetsNoWriteWhileTheOriginalIsDown` |
| L21 | A client without a cluster identity | Refused | `TestServerRefusesClientOfAnotherVersion` |
| L22 | A replicated or replaced store | Refused; assumes that one URL names one store | `TestScriptReplicatedControlPrefixJoinsNoTwoStores` |
| W1 | S3 ranges without `If-Match` | Same as the store when strict; **open** for cached reads | `TestStrictReads`, `TestKnownIssues` |
| W2 | Ranges of two fsspec readers | Same as the store | `test_interleaved_readers_get_the_same_ranges_as_from_the_store` |
| W3 | A restored commit marker | Fixed; **open** if the version in between was never read | `TestScriptRestoredMarkerPublishesAtItsFirstLookup`, `TestKnownIssueMarkerIsRewrittenAndRestoredUnread` |
| W4 | A marker written during a move | Same as the store | `TestMover/deletes_a_file_under_a_new_marker,_as_the_store_does` |
| W5 | An exclusive marker before its files | Refused | `test_exclusive_marker_before_its_files_is_refused` |
| W6 | A change during a local cache's download | Refused | `test_overtaken_download_is_never_served` |
| W7 | A `get` above `dir::` | Refused | `test_listed_get_above_a_directory_file_system_is_refused` |
| W8 | Gaps in a log after a failed deletion | Fixed | `TestMover/leaves_no_gap_in_a_log_after_a_failed_move`, `test_failed_removal_leaves_no_gap_in_a_log` |
| W9 | A copy in a read-only cache directory | Refused | `test_change_of_a_copy_in_a_read_only_directory_is_refused` |
| W11 | The rename of a dirty mapping | Fixed | `TestWritePath//rename-of-dirty-mapping` |
| W12 | A read-only SQLite connection | Refused | `TestWritePath//reader-across-wal-checkpoint` |
| W13 | `ENOENT` while the store is slow | Refused | `TestNamespace/misses-during-outage`, `/first-lookup-with-slow-store` |
| W14 | A directory's time | Fixed for new entries; **open** for a deletion before the first `stat`, and for the order across the [sampling limit](mount-lookups.md), where every rotation keeps a copy in the trash | `TestNamespace/directory-changed-elsewhere`, `TestKnownIssuesOfMount/deletion-before-first-stat` |
| W15 | A resumed machine whose clocks stood still | [Assumption](assumptions.md) | |
| W16 | A restored ring document | Fixed, within an [assumption](epoch-proof.md) | `TestScriptRemovedWorkersServeNoOldVersionAfterRestore` |
| W17 | Keys under an object on MinIO | Same as the store | `TestClusterOnMinIO/KeyUnderObjectIsListedAsByTheStore` |
| W18 | A missed `unpin` | Fixed | `TestWorkerThatMissedAnUnpinNeverRestoresThePin` |
| W19 | A store that is stale after the probe | [Assumption](assumptions.md) | |

## Wrong guesses

- **The code was expected to shrink, and mostly did not.** Python's patch of fsspec went from 732 to 165 lines. But the one delete guard is 78 lines longer than its three copies, the mount's close logic about 400,
  and the split of the engine added 880. The protections that rest on a record or an observed fact had to stay, and they were most of the code.
- **Needless 412s of deletes beside another program's listing did not fall:** 20% before and after. Four in five follow a real omission, and look exactly like `aws s3 sync` followed by `rm`.
- **The fixes had bugs of their own,** which only the second model found: an append mode that destroyed a zip archive, a removed majority that served old versions, three lost refusals,
  and directory times that inverted a rotation of checkpoints. The checks in [bugs/](bugs/README.md#checks-of-release-020) have each.

## The reproductions of earlier bugs

109 of the 119 scripts held at e32fee3. At e634c9b, on a heavily loaded machine, 108 held.

| Scripts | Result |
|---|---|
| Three of the PUT that a direct writer starves | They show that bug, as before. |
| Four | They stop at the same intended refusals as before. |
| `leads/s3fs_move_truncates` | Not run: that Python lacked s3fs. |
| `operator/listing_evicts_pinned_blocks` | Its `pin` was refused, as before with more than three cores. On three, it holds. |
| `stress/new_store_connections_refused` | It gives one worker another store URL, which is now refused. That is as safe, since a worker outside the ring serves nothing. With `--store-name`, it holds. |
| `restore/minio_listing_truncated` | One worker exited, because MinIO answered a request of its probe with `AccessDenied`. The script held in a second run, and 42 starts of each release on MinIO showed no denial, so the cause is unknown. The probe now repeats a denied check once. |

At `ce83fa75`, 110 held: all 119 ran once, four at a time on two to four shared cores. `leads/s3fs_move_truncates` and `operator/upgrade_keeps_incomplete_headers` held once they had
s3fs and the old binary. The three of the starved PUT and the four refusals were as before. No script showed a loss or a wrong answer. Two that hold at e32fee3 on the same cores did not:

| Script | Result |
|---|---|
| `stress/new_store_connections_refused`, with `--store-name` | Reads failed: [HEADs cannot use the connections of GETs](bugs/worker-without-store-connections.md). |
| `operator/listing_evicts_pinned_blocks` | Its `pin` of 70,000 files was refused for 6,750 and 6,868 in two runs on two cores. By reading, the disk tier's entry limit follows what the heap leaves of the worker's 64 MiB; which change lowered it was not traced. With 55,000 files, no pinned block is evicted. |

One test of this release became looser when large directories got ordered times: such a directory must be under five minutes old, instead of newer than a file that was just created.
A second model accepted that, since a time that keeps an order cannot also be the present. A cleanup by an age under five minutes can therefore take such a directory for old.
