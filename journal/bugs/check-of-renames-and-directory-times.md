# Check of the mount's renames and directory times

By a model that did not write them, on real mounts and workers, beside release 0.2.0.

## Found

- New: [a commit marker without its files, and a deleted equal write](failed-rename-leaves-marker-without-files.md), after a failed rename.
- New in part: [an append makes an old checkpoint the newest](append-makes-old-checkpoint-newest.md).
- Also in 0.2.0: [two renames both succeed](interrupted-renames-both-succeed.md), [a long rule keeps an old time](long-staleness-keeps-old-directory-time.md), and [removed directories stay on versitygw with versioning](versioned-versitygw-keeps-removed-directory.md).

## What held

- Without SSE-KMS, a rename succeeded after each of 33 single faults of a copy or a DELETE. Release 0.2.0 failed after 24 of them. With SSE-KMS, a lost copy response gives `EIO`.
- A lone rename never got `ENOENT` for its own DELETE, when that was applied late or a worker was killed or paused.
- Three mounts raced for one file, one source or one destination, 15 times each, on the emulator, MinIO and versitygw without versioning. Each race had one winner.
- In 138 races with store errors, lost responses, late writes, failed claim requests and killed or paused workers, a complete copy of every source remained. After `EIO` in the deletions, another rename can move the remainder.
- A killed mount's claims expired after 20 s. A rename of 27 s kept its claims while a worker was killed.
- Rotations with `ls -t` across three mounts kept the newest checkpoints on those three stores, with a key that could write only the renamed names. A rename beyond its grants got `EACCES`.

Not run: Ceph, copies above 5 GiB, and sampled directories.

## Verdicts on the changed tests

| Test | Verdict |
|---|---|
| `directory-changed-elsewhere` | Justified: another client's overwrite looks like a replacement. It is as strict in the other direction. |
| `directory-times` | Stricter for renames. **Looser** for this mount's own overwrite and append, which it no longer checks, although the fix does not require that. That assertion has since been restored. |
| `connectFixture` | No change of behavior. |
