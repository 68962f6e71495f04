# Check of the fixes of multipart copies, grants, the keys file and erasure

A tester who had not written them ran them as separate processes, on the emulator, MinIO and versitygw.

**Found.** [An orphaned copy](purge-orphans-copy-in-progress.md), [abandoned shards](versioned-purge-abandons-shards.md), [a deferred revocation](changing-keys-file-defers-revocation.md),
[an old erasure count](old-erasure-count-hides-erasure.md), [a mixed copy](mixed-multipart-copy-completes.md), [an emptied cache](interrupted-evict-drops-all-blocks.md) and
[a refusal that stays](unfinished-evict-stops-caching.md). These smaller ones have no test:

- With a grant without a final slash, `ls`, `pin`, `unpin` and the recursive `sync`, `preload` and `evict` of that same name are denied. 0.2.0 allowed them. To pin one file, the grants now need a `*`.
- Of two tables between lines of `"""`, the first keeps its access, and the table before them loses it.
- `--no-trash 's3://b/tmp/*'` becomes wider at the upgrade, since 0.2.0 took the `*` literally. By reading, a `*` elsewhere now stops the start.

**Held.**

| Area | Tried |
|---|---|
| Grants, `--no-trash` | Siblings through commands, a gateway's listings and DeleteObjects |
| A neighbor's control objects | Five names on the emulator, and six spellings of one on MinIO and versitygw |
| Keys file | UTF-16 with CRLF and an error, an empty file and its restoration, on a worker, a gateway and a mount |
| Null version | Six other spellings on MinIO and versitygw, and HEAD, attributes and tags on MinIO |
| Upload listing | Nine prefixes on MinIO, with one key in two buckets |
| Multipart copies | Moves of 160 MiB by aws, rclone and s3fs through a gateway, which left no record |
| `evict` | 12 under reads while a worker was killed, stopped or paused, with a search of every disk; 40 at once; a disk tier of 0.2.0 |

**Not run.** Zones, roles, a power loss and the systemd unit.

**Changed tests.** Each is as strict as before, or follows from its fix. The copy tests now expect a refusal where they had asserted a truncation, and `RewriteOfOldBytes` had marked that refusal as a bug.
The added `abort` step ends the script's first upload. The keys tests now expect revocation, and give up that an error is reported at once: that takes 10 s, as the manual says. `s3://b/*` is now a valid grant, so `s3://b*` is the refused one.
One new case, "of a source that is then deleted", is right for its single part, but the rule that it asserts admits the mixed copy.
