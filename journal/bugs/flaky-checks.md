# Full runs of the checks each failed another test

**Found by** three runs of `.ci/run` on nearly the same code.

## A subprocess closed another test's file

`TestStreaming/other-write` waited in vain for two parts of a file that it had opened with `O_EXCL`. **The test was wrong.**

The mount's tests ran in parallel in one process. Each subprocess that any of them starts inherits every descriptor until its exec, and the kernel reports that close to the mount.
A close between the open and the first write stores the empty file, as the manual says. The writes then change a stored file in place, and such a file is not streamed.
One `sh -c true` at that point gives the same message every time. The content is still stored correctly.

Every test that counts requests or holds one while it has a file open was exposed in the same way. A held upload could also delay another test's exec.
So each test of a mount now runs in a process of its own (`clustertest.DelegateToOwnProcess`), and the fixture refuses one that does not.
Moving only this test's file to an agent process would have left the others exposed.

## A restore met its own write

`TestNoDirectWriteIsLostWhileWorkersCrash` got "may have been restored" long after the last crash. **The product was wrong.**

The client that restored had been idle during the crashes, so it still had the first ring. That ring works, since a restarted worker has its old address.
The first call that stalls for 0.6 s makes the client ask for the ring. The new ring has another incarnation at that address, so the client closes its connections to it, with the restore in flight.
The worker cancels the call after the store has applied it, which explains the missing log line. The repetition then found the destination occupied.
`TestRestoreSurvivesTheAdoptionOfARing` forces that order, and gave the same message. The original run's logs do not prove that it took this path.

A repeated restore now succeeds if the destination has the copy's bytes and attributes, and the client then syncs it. Equal ETags prove equal bytes. After a copy in parts or with a KMS key, the worker reads both objects.
Any other failure still has an unknown outcome, and names the first attempt's error.

| Option | Why not |
|---|---|
| Keep the connections if the address stays | They can lead to the old process, paused on another host. It would also leave every other lost response. |
| A request ID that the worker remembers | It is lost with the worker, which is the usual reason for a lost response. |
| A nonce in the object's metadata | The restored object would differ from the deleted one. |

Tags are not compared, so another client's write of the same bytes and attributes during the repetition counts as the restore.
The other calls that are repeated this way only read or are idempotent. A repeated purge does not list the entries that its first attempt deleted.

The fault test of a crash after the store's write expected the unknown outcome. It now expects success, and the same content.

## Found by repetition on loaded cores

Test binaries ran with the tags of `.ci/run`, up to eight copies on three cores.

| Test | Failures | Cause | Fix |
|---|---|---|---|
| `TestConcurrentUseReturnsOnlyCorrectBytes`, with `-race` | 7 of 35 | **Product.** An eviction for space takes a segment that has a writer, and `Evict` then deletes its files as strays. The writer counted and logged a disk error for a record that would have been dropped anyway. No byte was wrong. | That write is no error. `TestWriteToSegmentThatEvictHasDeletedIsNoDiskError` forces the order. The package's tests now print disk errors. |
| `TestCommandsFailAtHungDisk/write` | Its one run | **Test.** It hung the disk by renaming the index and putting a FIFO in its place. The worker had started to keep that file open. | The test unlinks the index. Its assertions are the same. |
| `TestRingQueryDoesNotWaitBehindCalls`, with `-race` | 5 of 5 on overloaded cores | **Test.** Its 14,436 held stats each have a hedge, which took 28 CPU seconds in the server's process. The server fell silent, and the calls started again. The leaked callers then failed the next test too. | The stats are strict, so they have no hedge, and start 128 at a time: 3 CPU seconds. That order alone did not help. The test still fails if the query waits for its turn. |

By reading, MinIO, versitygw and the benchmark's peers got a port that a listener on port 0 had just released, which any other such listener can take. They now use a reserved block, as workers do.
The check that a port is free could also leave it bound in a child that another test forked meanwhile. Neither was seen to fail.

**`TestWrittenBytesMatchTheStoreUnderFaults` did not fail again** in 90 runs by itself, two at a time on three cores, nor in about ten runs beside other tests, some with `-race`. The cause of its one failure stays unknown.

## The duration of the checks

The last full run took 1,250 s. The simulator's tests took 226 s and, with the race detector, 191 s, on under five cores on average. No other load can fail them, so they now start first, beside the linter and the unit tests.
The mount's tests had a serial path of 282 s, the fault suite of 259 s and the store tests of 224 s. Their longest tests now run in parallel, under the same limit on clusters.
The step with the race detector is bound by its eight cluster slots (410 s). More slots would remove healthy workers more often, so that number is unchanged.
By these figures a run takes about 16 minutes. That is an estimate: the new order ran only with its programs replaced by `echo`.

## Left

- `TestZoneStaysWarmThroughRingChanges` sleeps for 200 ms so that a joiner learns its transfer sources, and then allows no store read. It passed every run, but no event tells it that they have arrived.
- `test_installs_outside_the_checkout` commits every file that git does not ignore, so it times out in a checkout with gigabytes of other files.
- `audit -rules -scenario takeover`, which had failed its check of availability beside another cluster, passed once on three cores without that neighbor, with 2.7 million observations.
  The ten failed S3 reads of the handover's fault runs were not examined. The mount's write of 143 s has [a cause](mount-writes-queue-on-directory-lock.md).

## A store's clock that ran behind its own writes

`TestOnlyTheNewestAndLargestRedundantCopiesOutlastADay` failed a full run, and then 7 of 420 runs. Its proxy took the `Date` before the store had handled the request.
Across the end of a second, a write's Last-Modified was then later than that `Date`, so the worker could not prove the write as its own and kept its copy. That is the safe answer.
The proxy now takes the `Date` afterwards, and 400 runs passed. The assertions are unchanged.

## The kernel reclaimed pages with memory free

`TestReadAhead/one-copy-per-host` failed 6 of 109 runs on four loaded cores, with `ESTALE` or `SIGBUS`. **The test was wrong.** It read 65 MiB, removed the version from the store and the cache,
and expected every page to be still in the page cache. The machine's kernel runs a DAMON scheme that reclaims unmapped file pages, although 86 GB were free.
In 14 of 15 runs that watched the file with `cachestat`, 2 to 11 of its 16,640 pages were evicted within 5 s. The first guesses, a write to `drop_caches` and a changed fingerprint, were wrong.

The kernel counts an evicted page, but not one that the mount invalidates. So the test now requires that each page is cached or evicted after the second open, and maps all before the removal.
It still fails without `FOPEN_KEEP_CACHE`. Two tests that rely on a single page, `column-reads` and `TestFilesOutliveTheirNodes`, now accept its eviction too. Neither was seen to fail.

## Two races found by reading

| Test | Race | Fix |
|---|---|---|
| `TestKnownIssueOutageLeaseOmitsSmallListedDirectory` | After a stall of 1 s, the listing's view has expired, so the bug does not show and the marker fails. A sleep there failed 3 of 3 runs. | Such a round is repeated in a new directory. Without the listing, the marker still fails. |
| `TestChangedKeysFileAppliesToOpenConnections` | After the empty file, a gateway's denial can come from a worker. The gateway can then still have the key that is not strict. This was not reproduced. | A step with another grant comes in between. |

## A hot listing was fresher than its test expected

`TestStrictReads/Commands` expects that `ls` without `--strict` still shows the old version. It failed in a full run, and alone in 5 of 30 runs of 28dbbd8.
The first guesses were a new rule for first listings, and the names that the earlier strict reads had made dirty. Neither held: the old code failed too, and so did another order.
The setup listed the directory 40 times, mostly within a second, which can make it hot. A hot listing moves to its page's owner with a new LIST, and every failure had the event `hot_listing_moved`.
With three files and 12 listings, it passed 60 of 60 runs.

Other cases have the same setup, `addCachedFiles`, and expect a file to be still cached. On four loaded cores, `TestHealthyCluster/Outdated` failed 3 of 25 runs, and `TestStrictReads/StoreOutage` 1 of 50.
So that setup now lists once through each interface, and checks all ten files in that listing. The first test then passed 70 of 70 runs. Those failures were not traced to the move.

## A read after a zone's preload used the store once

`TestZoneLocalReads/preload,_status_and_evict` took 11 of 76 MB from the store in one run, with 12 cluster slots on four cores. The ring did not change. It then passed 30 runs with eight slots.
A detour around a slow owner is the likely cause, but was not traced. The test is unchanged.
