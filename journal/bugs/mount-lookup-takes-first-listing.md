# A read or `stat` on a mount made a later first listing incomplete

**Found by** an earlier check, which left it in the manual, and reproduced by the tester of the leads. A program read one file of a directory during its direct upload.
Two seconds after the upload, the first `listdir` had 3 of 10 files.

**Cause.** The listings by which a lookup proves a directory, and a `stat` dates it, counted as a client's. [An earlier fix](mount-stat-takes-first-listing.md) had exempted only those of subdirectories, for the cost.

**Fix.** All of them are internal (`listInternally`).

**Test.** `TestRepliesFollowTheCurrentState/listing-after-lookup` failed without the fix.

**Cost.** While a directory is new and no client has listed it, each such listing reaches the store, and so needs it. These are LISTs, in three runs each:

| Work in a new directory | Before | Internal listings | With the mount's own keys |
|---|---|---|---|
| 20 stats of the directory | 1 | 40 | 40 |
| 20 reads of one file | 2 | 2 | 2 |
| `mkdir -p` and 20 creates | 26 | 66 or 67 | 24 |

The first version thus added a store round trip for each directory of each created path. A lookup now proves a directory by the cached stat of a key that the mount has written there (`lookup-of-own-directory`).
