# A walk of many directories evicted the record of its own first listing

**Found by** the tester of the read guard's fixes.

**How it showed.** A file was written directly beside 5,000 directories. `rclone copy` missed it in a cached listing, and `rclone delete` deleted it. Both exited with 0.

**Cause.** All clients' pages shared one table, each took about 280 bytes however few names it had, and an evicted page left nothing. So the guard took "no record" for "no omission".

**Fix.** The table evicts from the client that has the most, so other clients' listings evict nothing of a small one. Evicted pages merge into one summary for their client: a range of paths,
a range of times, and the newest version shown. The guard takes it that these pages omitted any version in that range which was written between one staleness bound before the first and the last of them.
No listing misses an older write. A multipart upload counts as up to 15 minutes younger than its Last-Modified, which is its start. The exemptions are those of a recorded page.

| Option | Verdict |
|---|---|
| Smaller records | Rejected on paper: they move the limit, and the loss stays beyond it |
| One summary for all clients | Rejected on paper: a busy endpoint would refuse everybody's deletes of recent files |
| A summary that counts only once the walk's root is listed again | Rejected on paper: a delete of a subdirectory would lose files |

**Tests.** Three cases of `TestDeletesAfterEvictedPages` fail without the summary, and the others show which deletes pass. `TestPageTableStaysWithinItsLimit` checks the accounting.
In the tester's script, the delete is refused and the file stays.

**Cost.** A client whose pages were evicted cannot delete recent direct writes unread, even if its listings were right (`TestKnownIssueDeleteAfterAnotherProgramsReadIsRefused`), and its deletes then take one more HEAD.
At a worker of 256 MiB, which keeps about 1,800 small pages, with one file in each directory and one run each:

| `rclone delete` of directories that were written directly | Refused files |
|---|---|
| 3,000, at once, with its default flat listing | 0 |
| 3,000, at once, with `--disable ListR` | 1,187 |
| The same after 35 s | 0 |
| 1,500, at once, with `--disable ListR` | 0 |

**What remains.** An endpoint with more clients than summaries, 4,000 per GiB of a worker's limit, forgets those that have been idle longest.

**The summary took Last-Modified for the time of the write,** as the tester of the endpoint's fixes saw in the code. A write looked older than the staleness bound if the store's clock lagged, or if the store dated a slow PUT by its start.
Before the summary rules a version out, the endpoint now measures the store's lag, with at most one LIST and 1 s of delay a minute. A PUT of 16 MiB or more counts as sent at 1 MB/s, so such files are refused for that much longer.
With a proxy that set the clock back by 60 s, a real worker deleted the omitted file before, and now answers 412. Two cases of `TestDeletesAfterEvictedPages` fail without that. An allowance for every size was tried first, and refused the delete of a 10 MiB file 34 s after its write, which that test requires to pass.
A slow, small PUT has the same fingerprint as an old, fast one, so it stays open (`TestKnownIssues`).

## The audit

The audit's S3 requests come from one client that lists all the time, so its pages were evicted. Its rule against needless refusals was not changed, and **failed**.
These runs had `-all-interfaces`, `dea9a3c` and 12 cores. None had a violation of P1 to P6.

| Scenario | Deletes refused for a direct write | Of those, needless | Other failures |
|---|---|---|---|
| `general` | 418 | 28 | None |
| `takeover` | 61 | 8 | 2 [refused Python deletes](../../docs/clients/python.md#deletes-after-a-read), which the audit then took for errors |
| `overlap` | 14 | 9 | None |
| `general`, with the summary disabled | 416 | 0 | None |

[Repeated listings now replace each other](repeated-listings-evicted-their-pages.md), which ends that.

### Python's refused deletes

The audit took the `VersionChangedError` of a Python delete for a failure with an unknown outcome, and stopped writing that key. It now checks it against
[its rule](../../docs/clients/python.md#deletes-after-a-read), and the store must still hold the kept version:

| A refusal is a violation if | As for S3 |
|---|---|
| Python has not opened or read an older version, at most 5 s before the direct write or later. A stat, a listing, an absent key or another client's read does not count | The margin is 3 s there, and listings count |
| Python has since opened or read the kept version, or written or copied to the key | Only a GET counts there |

A read whose result the audit did not get counts as outdated, unless it raised `UnavailableError`. A refusal that keeps a write through the cache still counts as a failed request.
`TestRefusedPythonDeleteNeedsAnOutdatedRead` has the excused and the needless cases. One run with `-group hot/ -duration 80s` on two cores had 9 refusals in Python
and 31 over S3, none needless, and no violation. The scenarios above were not rerun.
