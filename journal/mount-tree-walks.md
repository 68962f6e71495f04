# Walks and deletes of a new tree on a mount

## Problem

DuckDB's first scan of 100 partitions took 3.4 times as long on a mount as at the store, and `rm -r` of them took 23 s.

**Method.** Each job gets 100 directories of two small files, just written directly. Three workers, a mount, the job and the emulator with its defaults
(20 ms) share one core of a busy machine. Each sum and count was checked, and that the store was empty after `rm -r`.

A log of the store's requests showed that DuckDB's glob visits one directory after another, in two passes. Each directory took six requests in sequence:

| Call | Requests before | After |
|---|---|---|
| `stat`: the lookup | A HEAD of the name, and a LIST | The HEAD, and a LIST unless the parent's `stat` has sent one |
| `stat`: the directory's time | A LIST | None |
| `opendir`: the lookup and an `fstat` | Two LISTs | None |
| `readdir` | A LIST | The same |

The parent's `stat` also lists 64 subdirectories, all at once. A mount's own listings are
[internal](bugs/mount-lookup-takes-first-listing.md), so that they do not use up a program's first listing. They left no record, so each counted as a first one itself.

## Options

| Option | Verdict |
|---|---|
| Prove a directory by the cached stat of a listed key | On paper: saves two LISTs of five, and none for the time |
| Send the first listing at `opendir`, or ahead for the next directories | On paper: it breaks P6, since the program's listing would miss a file that was written in between |
| Skip the HEAD for a listed directory | It [hid a new file](bugs/mount-listing-hides-new-file.md) |
| **An internal listing with a delimiter repeats an earlier internal one from the cache** | Chosen |

The record for that already existed, for a preload's later pages. It answers no program's listing, and a mount still confirms each miss with the store, so P6 holds as before.

| Seconds; LISTs, with refreshes | Before | After |
|---|---|---|
| DuckDB's first scan | 18.4, 18.3, 22.1; 607 to 611 | 8.9, 8.3, 11.1; 207 to 208 |
| `find` | 20.3, 20.4, 24.0; 797 to 879 | 6.7, 6.8, 9.9; 211 |
| `rm -r` | 44.5, 44.3, 47.2; 722 to 727 | 36.9, 36.1, 46.5; 356 to 387 |

The runs alternate. HEADs, GETs, copies and deletes did not change.

**Cost.** A repeated `stat` of a new directory that no program has listed can now miss a direct write for the staleness bound. That of any other directory always could.

## What keeps the scan from the store's time

The store's client sends one flat LIST. On a mount, P6 needs a HEAD for the first lookup of each name and a LIST for each first listing, and both must start after the call.
DuckDB makes those calls in sequence, so 200 round trips precede its first read: 4 s at 20 ms, where the user's check had measured 1.4 s for the whole scan at the store.
The scan now has 236, since 36 directories lie beyond the parent's sample. DuckDB's own S3 client was not run again. To get closer, scan through the gateway.

## The round trips of `rm -r`

`rm` makes one call at a time, and each must have happened when it returns.

| Request | Why safety needs it | Count |
|---|---|---|
| A HEAD of a directory's name, and its first listing | P6 | 200 |
| A HEAD of a file | It decides whether the version needs a copy | 200 |
| The copy to the trash | The file was written directly | 200 |
| A second HEAD | The DELETE compares only the ETag, and the copy can have taken long | 200 |
| The DELETE | | 200 |
| A LIST at `rmdir` | A direct write must give `ENOTEMPTY` | 100 |
| **Sum** | | **1,100** |

The job sends about 1,470 requests with the refreshes in the background, or 1.3 times that, and sent 1,830. The rest is mostly a HEAD after each delete, by which the mount learns whether it
has emptied the directory. So even the minimum is 22 s at 20 ms. `ringcache rm -r` deletes concurrently.

**A failed attempt.** To save that HEAD, the mount proved the directory by its last listed file, which `rm` removes last. The HEAD after the first file went away, but three followed the second, in sequence:
a listing of one key resolves the deleted names one by one. The job took 805 HEADs instead of 703. One strict LIST after the last file might save one round trip in 13, and was not built.

## Tests

`TestRequestsOfTreeWalk` counted 160 LISTs for 20 directories without the change, and a script counts them in the simulator. The mutation "A client repeats no internal page" guards P6.
That a preload's first page still asks the store is no safety rule, so it has a script but no mutation. The change ran 1,000 seeds, not 100,000.
