# The trash

## Problem

Rows L2 to L7, L9, L10, L14 and L16 have one cause: a client destroys a version that it has not seen, or replaces a good file by a partial one, and its requests
look exactly like a deliberate cleanup. Each earlier fix guessed the intent from a bounded record, and each guess had a hole. The trash replaces the guessing:
the worker's write path copies a version before destroying it, unless it can prove that no client missed it. `docs/operations/trash.md` has the behavior.

## Decisions

**The copy is a step of the write machine** (`StepRetain`), not a wrapper around the writer. A wrapper would HEAD and copy, and the machine would then retry with
whatever ETag it finds, and destroy a version that nobody copied. In the machine, the simulator checks the order: its oracle fails a write that destroys a version
without a copy. Of the 8 new mutations, the scripts catch all 8. Seeds alone caught 7, by seed 169 at the latest; the eighth (starvation) is no safety violation.

**Every `If-Match` is narrowed to the ETag that was judged.** Passing on the client's list, or its ETag when the HEAD found another, would let a version that
arrives in between be destroyed uncopied. So a mismatch is answered 412 from the HEAD.

**An overwrite skips only versions with another ETag than its first HEAD's.** My first draft skipped the copy after any first attempt. A store that wrongly rejects the
copy's source condition would then have lost the version on the second pass.

**No probe of source conditions** (a change to the design). A probe tests one object once. Instead each copy is verified: its ETag equals the source's, or else a
second HEAD finds the source unchanged. That holds on any store, and costs a HEAD only for multipart and KMS objects. The same HEAD tells a wrong 412 or 404 from a real one.

**Writes that were unacknowledged at a request's start are concurrent with it** (an addition). The design records a proof after the sync, but the path's lock is
released before the sync, so every queued writer of a hot key found an unproven version, and took a HEAD and a copy. Overwrites now exempt those, as they do any
concurrent version. Deletes do not. `TestQueuedWritersOfOneKeyMakeNoCopy` fails without it.

**The proof has its own log,** not the read guard's `creations`. That one is dated by the worker's clock with 2 s of slack, is kept after a failed sync, and must
outlive the version's replacement. Each of the three is wrong for a proof. An entry takes about 48 bytes, so a 128th of 16 GiB holds at least 1.4 million.

**Thinning applies only to redundant copies** (`-r` in the ID; a change to the design). The design thins every copy that a client's doubt requested. But such a copy
can also be the only one of a direct write, which rule 1 keeps for 7 days. Now a copy is thinned only if it would otherwise have been exempt.

**The first wait for the rate limit belongs to the request.** Copies outlive their requests, so a queue of them would grow without bound under overload. Now a copy
starts only if its token arrives within the request's 20 s. Without the limit, 3,000 deletes against a store that allows 1,200 requests/s got 105 throttled
requests on the control prefix; with it, none.

**A finished copy is checked by a HEAD before it is reused.** Otherwise a purge between a failed delete and its retry would leave no copy.

**The worker always answers after 20 s, and the router decides whether to repeat.** It repeats for native clients and for S3's copy and Complete, which have a
keep-alive. A PUT over S3 gets 503 even if it accepts interim responses, because the endpoint cannot rewind its body. DeleteObjects sends whitespace only once, so it gets 503 too.

**A restore's condition is chosen by the client,** which syncs and stats the destination first. Admin calls have no confirmation, and this gives the same fencing.

**A page's cursor is the last entry that the caller received,** not the store's token or last key. Those can name a copy that the caller's grant does not cover:
the copies of `own` lie under `own/`, and hashed names mix all prefixes.

**A location that fails its probe only logs a warning.** Refusing to start would turn a broken trash into an outage of reads. Mutations that need a copy fail, and name the cause.

**One multipart copy?** The client's runs through the router with its upload machinery, and the trash's at the store under a rate limit. They share the split into
parts (`object.SplitCopySource`) and the reading of tags (`object.Inheritance`), and keep their own loops.

## Wrong guesses

- The first `ringcache bench` made 2 copies of checkpoints that the same worker had just written. The emulator dated a response by the request's arrival, and the object
  by its commit, so a write that crossed a second had a Last-Modified after its `Date`. I considered a second of slack in the proof, which doubles the window in which a direct
  rewrite of equal bytes counts as ours. I fixed the emulator instead: HTTP forbids a Last-Modified after the `Date`. versitygw's `Date` lags too, apparently because its server
  caches it: 5 and 13 of 100 own writes were copied in two runs, against 0 of 100 on MinIO. That costs only copies.
- I expected the emulator's `ignore-conditions` fault to cover a copy's source. It does not, so that test passed without the verification. Taking 28 rules out of the
  package, one at a time, found this and two other untested ones; each has a test now.
- I first sent the pending copy's own error code to S3 clients. It is now `ServiceUnavailable`, which they know. The test of it first failed for another reason: its S3
  client reports every 503 but SlowDown as an unknown outcome, so it now checks the status in the message.

## Costs

Three workers and the emulator (20 ms) on three cores of a machine with a load average of 40 to 70, so times are rough. `rm -r` of 2,000 small files, alternately:

| Files | e32fee3 | With the trash |
|---|---|---|
| Written directly (a HEAD and a copy each) | 2.24, 2.25, 2.56 s | 3.50, 3.28, 3.97 s |
| Written through the cache (a HEAD each, no copy) | 1.77, 1.75, 1.65 s | 2.54, 2.25, 2.60 s |

`trash ls` of those 6,000 copies took 0.2 s, and `purge` 6.0 s, which is the rate limit.

The default mix for 30 s, once each: 4.53 store requests per 1,000 operations at e32fee3 and 4.64 with the trash, beside that hour's other changes. A full run after the
emulator's fix made no copy, and had no error or wrong answer.

Deleting an object of 5.4 GB took 6 s on the emulator, 11 s on MinIO and 26 s on versitygw, where the client had to repeat its request. Each was restored with its bytes and
tags. That test needs `-trash-large-size=5400000000`, and is not in CI, which copies in parts of 5 MiB instead.

## What stays open

- L1: with `--allow-unconditional-writes`, a write that the store applies late, or one that follows the last HEAD, is destroyed uncopied.
- A direct rewrite of the same bytes within the second of the worker's own write counts as that write.
- A worker that crashes during the restore of an object over 256 MiB leaves an unfinished upload at the destination, as any multipart writer does.
- Nothing was run on Amazon S3. Regions, KMS, versioning and archived objects are tested against the emulator and a proxy.
- Rule 1's exemption of strict prefixes waits for `ringcache policy`.
