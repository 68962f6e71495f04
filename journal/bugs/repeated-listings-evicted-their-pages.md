# Repeated listings of one directory caused needless refusals of deletes

**Found by** [the audit](evicted-pages-lost-omissions.md#the-audit). It came with the summary of evicted pages.

**How it showed.** A client listed a changing directory of 6,000 files every few seconds. Its deletes of files that every listing had shown got 412.
In a run on 3 cores, all 5 such files had been written directly just before the first listing.

**Cause.** Only equal pages replaced each other, so the listings of a changing directory filled its share of the table. The summary of the evicted ones cannot tell what they omitted.

**Fix.** Once a client has an eighth of the table, its new pages replace the earlier ones of the same prefix and delimiter. For each of its entries, a page keeps the times of the latest replaced page that omitted it.
A version that it lacks needs no record, since it is itself the latest page to omit that. Smaller clients keep every page, as before.

| Option | Verdict |
|---|---|
| Keep the oldest pages, which clear the versions that they show | Rejected on paper: it does nothing for later writes |
| A flag in the table of listed sizes | Rejected on paper: that table evicts too, and has no common prefixes |

**Tests.** Four cases of `TestDeletesAfterRepeatedListings` fail without the fix. In one of them the summary had admitted the delete of an omitted, undeleted file.
`TestReplacingPagesOmitWhatAllPagesOmit` compares random listings with a table that keeps every page.
After 300 listings of 900 files at a real worker, the delete of a listed file got 412 before and 204 now, and that of an omitted one 412 both times.

The audit had `-all-interfaces` and 3 cores, with one run each. Its rule is unchanged.

| Scenario | Deletes refused for a direct write | Of those, needless | Other failures |
|---|---|---|---|
| `general`, before | 82 | 5 | None |
| `general` | 42 | 0 | None |
| `overlap` | 2 | 0 | None |
| `takeover` | 9 | 0 | One read timed out, while a compiler shared the cores |

**Cost.** A replaced page counts as having shown every version. So such a client's delete takes one more HEAD, and is refused for a direct write that its listings omitted and none has shown.
Recording a page of 1,000 names takes about 0.35 ms when it replaces others, and otherwise 0.11 ms.

**What remains.** Many different directories are still evicted, and so is one whose omissions fill its share. In a simulation of the audit's listings at a worker of 256 MiB,
3 minutes of 75 writes a second to the 6,000 files evicted nothing, and 100 a second did.
