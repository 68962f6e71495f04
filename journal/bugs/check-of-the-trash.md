# Check of the trash

A second reader reviewed `internal/worker/{trash,writethrough}` against rules 1 to 11, and used the trash on a running cluster. No way was found to
destroy an unproven version without a copy, or to read through the trash. Five other bugs were found and fixed.

## Finds

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a million copies in a bucket, `ls -r` of that bucket failed after 60 s, and would until they expired | A listing read every hidden name and dropped it | A page that ends in a hidden directory continues after that directory. The same listing takes 0.3 s | `TestListingSkipsHiddenDirectories`, and `listing` in `TestTrashOn*` on all three stores |
| `rm` and `cp` onto one object whose copy takes 25 s both ran until their timeout of 100 s, and made 10 copies | A path had one remembered copy, and each request replaced the other's. 4,096 to 8,192 copies of other paths also evicted a running one | Copies are keyed by version and reason, and a running one is never evicted | `TestSlowCopyIsNotRestarted` |
| A restore whose worker died after the commit said `PreconditionFailed ... pass --replace`, although it had been applied | The router repeats admin calls, and the repetition met the first attempt's write | A failure after a lost response is `InternalError`, the unknown outcome | `TestTrash/a_restore_that_was_applied...` |
| `restore --to s3://b/dir/` wrote the bytes to the key `dir/`, which no file system client shows | `--to` was always a key | A final slash is a directory, as for `cp` | `commands` in `TestTrashOn*` |
| With a worker's environment or file, `restore` found `no copy with ID "worker-3"` | `RINGCACHE_ID` and `id` set every command's `--id` | Only the command line sets this one | The same |

The first three tests were seen to fail without their fixes. The last two bugs were reproduced by hand before theirs.

The restore is still repeated. I considered stopping at the first disconnect, but that error also means "never connected", and the repetition is what finishes a large restore
after a crash (300 MB, owner killed during the parts: restored whole in 4.5 s, with one unfinished upload left). If someone deletes the restored object between two attempts, it
is restored twice. That destroys nothing.

## The recorder

`TestDestroyedVersionsOfSharedKeysAreRestorable` (tag `long`, about 13 s) has 4 direct writers and 8 clients of the cache on 48 keys, with PUT, `If-Match: *`, copy, Complete and DELETE
over S3 and native. One worker is killed and one paused. The store fails, loses responses and applies writes late, and for a while denies the trash.

The difficulty is to know who destroyed a version. Direct writers therefore write conditionally, and so name what they replace. Any other version must be in the store or be
restored with its bytes, unless an overwrite through the cache overlapped its write. A delete excuses nothing.

Seven runs passed, each with about 730 mutations through the cache, 310 to 360 restored versions and 12 to 26 overlapped ones. Two mutations of the product both failed it: deletes that skip
concurrent versions, and an exemption of one version in 50.

## What held

- **Interfaces.** After a missed direct write, 16 programs kept its bytes or were refused: PUT, copy, self-copy, DELETE and DeleteObjects through a gateway, `cp`, `aws s3 mv`, and on the
  mount `rm`, `rm -rf`, `>`, `>>`, `truncate`, `sed -i`, and renames from it, onto it and of its directory.
- **Access.** A read-only key and a key with a write grant on the location's own prefix got no name and no byte: the three commands, `..` in paths, GET, tags, copy sources, DeleteObjects,
  listings with any delimiter, `preload` and `pin`. An unrestricted key got none through a gateway or the mount.
- **A failing trash.** With 503, 403, dropped and held requests on it during a delete of 1,500 files, all 1,500 stayed, the epoch did not change, and other clients had no error.
  Their slowest request took 2.2 s.
- **Purge during deletes** failed no request and left nothing. **Expiry:** with two of three workers killed, the third removed all 100 copies within 7 s of their expiry.
- **Keys.** 26 unusual keys (control characters, dot segments, 1,022 bytes, the form of an ID) were listed, restored with metadata and tags, and purged.
- **A copy of 25 s.** `aws s3 rm`, DeleteObjects and the mount's `unlink` succeeded with one copy each. The kernel locks the directory meanwhile, so `ls` of it waited too.
- After `--trash` is removed, the previous location's copies are not listed, as the manual says.

Two suspicions were wrong. A write with `If-None-Match: *` skips the HEAD, so I tried it together with `If-Match`: versitygw answers 501 and MinIO 412, and the emulator's code refuses it.
The store client refuses it on DELETE. And the store's continuation token, which can name a copy, never reaches a client.

Not run: a broken link between two workers. By reading, a mutation runs whole at the worker that receives it, and a worker without the proof copies.

## Verdicts

- **L1 stays open with the flag: confirmed.** `LateDelete` still loses the later write. The store ignores the condition, and the lost version does not exist when the request is sent, so nothing
  can copy it. Without the flag the request gets 501.
- **`checkSlowTrashCopy`: as strict.** The message check pins both the status and the code. The test still requires unchanged bytes, a native delete that succeeds, and exactly one copy.
- **The author's departures are accepted:** verification of each copy in place of a probe, concurrent own writes, a separate proof log, and thinning of redundant copies only.
- `trash purge s3://b/users/42` also purges `users/420/`, whereas `rm -r` takes a directory. This check only documented it; [it was fixed afterwards](../standard-names.md#the-paths-of-trash-ls-and-trash-purge).
