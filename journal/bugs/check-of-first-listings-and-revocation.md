# Check of first listings and revocation

A model that had written none of these changes checked them. It wrote the two fixes below, which no other has read yet.

## First listings

A seeded test compared three workers with the store. Each trial used an ancestor (listings, name prefixes, siblings or stats), wrote 1 to 1,100 files directly into a new directory,
and listed it one to three times: ListObjects in both versions, `ringcache ls` or a mount, with and without a delimiter, `max-keys` from 1 to 1,000, and sometimes a `start-after` or a name prefix.

**P6 held in its exact terms in every run**, for first pages and for first lookups. But the bug of [the short page](short-page-ends-next-listing.md) had two further forms, which only P3 covered.

| Form | Cause | Fix | Test |
|---|---|---|---|
| ListObjects (version 1) ended after 16 of 50 files, or after its first page, with `IsTruncated=false`. | It continues with a `start-after`, and any view could answer such a page. | It is read like a page with a token. | `TestScriptPageWithStartAfterDoesNotEndInAnOlderView` |
| A job found a directory absent on a mount. After the upload, `ls` showed 16 of 50 files. | The listing had once covered the whole directory, so all of it counted as repeated. Its own view now had 16 files, and an ancestor's older view answered the rest. | A repetition ends where a view of the listing itself does. | `TestScriptShortViewDoesNotEndARepeatedListing` |

The second fix also applies to a store response that a repeated listing shares with a short one. No script forces that case.

| One run each | Incomplete listings |
|---|---|
| Before, 600 trials | 57 of 1,210; 18 of the 132 in version 1 from the start |
| With the first fix, 2,600 trials | 1 of 5,228, not traced |
| With both, 600 trials | 0 of 1,211 |
| With both, and a worker killed between the pages of 200 listings | 0 of 400 |
| `ls` after a miss on a mount, before and with the second fix | 2 of 40, and 0 of 40 |

**Cost.** A page with a `start-after` now asks the store unless the rest of the view has only old files, or the view is of that listing. 300 at random among 5,000 new files, under a listed parent, took 109 LISTs instead of none.
Without such a parent, and for old files, the counts were equal. The default mix, side by side with 28dbbd8 on three cores, took 5.16, 5.20 and 5.30 store requests per 1,000 operations, against 5.13, 5.47 and 5.30.

**What remains.** A mount's lookup lists the directory, as the manual says. So if a program reads one file during an upload, a later `ls` can lack the others until the staleness bound.

**Why the simulator missed them.** Its oracle checks P6 as it is written, for the first page of the first listing. A trial check required every page to have the files that the store had held since the directory's first listing.
It caught four of the five scripts on the old code, but none of 3,000 seeds, so the random workload lacks the pattern too. It was left out, because the manual does not promise that much.

## The keys file

Three keys read from three workers throughout, over S3 and on open native connections. Both gave the same results. None of the requests outside a grant was allowed.

| Change | Result |
|---|---|
| Remove or comment out a table, empty its grants, change its secret; also with CRLF and a BOM, or by a swap of symbolic links | Revoked after 0.5 to 1.0 s |
| Remove the grants' line or the secret | Revoked after 10.1 s |
| Empty the file | Every key is revoked after 10.1 s. |
| An editor's rename with a gap of 1.5 s, a truncation 5 s before the write, a line every 0.2 s | No denial |
| Delete the file, cut it inside a grant, comment out only a table's header, or make a grant `""` | The previous keys stay. |
| Write in place, and pause for 1.5 s between tables | **The later keys are denied until they are written.** That content is the same as a revocation. The manual now says to rename. |

## Other changes

| Change | Result |
|---|---|
| Read-only containers | No defect found. `TestCSI` passes, with a stricter case in place of the known issue. No kubelet was used. |
| A failed joiner's quota share | No defect found. A joiner that returns under its ID is left out for the rest of the minute, which only keeps more bytes. |
| Pulls under `--zone-fill-from-store` | No defect found |
| The spread of refreshes | It only moves a refresh earlier, so the bound holds. It needs 256 pages on a worker, which the default mix does not reach. |
| A late answer for an immutable file | No defect found. It changes only a report. |
| The changed tests | None is weaker. The cases that were removed from the keys' tests were errors that are now revocations, and are tested as such. |
