# A refused write made a tagged SQLite database unreadable

**Found by** the tester of the mount's fixes, on versitygw and MinIO. The [refusal of changes to tagged objects](mount-append-drops-tags.md) had caused it.

**How it showed.** One INSERT failed with `disk I/O error`, and so did every later SELECT, on every mount, until the tags were removed. A descriptor whose write was refused also made a `rename` of its file fail.

**Cause.** SQLite changes files in order to read a database. On versitygw, after one INSERT into a tagged database:

| Journal mode | INSERT | Later SELECT |
|---|---|---|
| `DELETE`, `TRUNCATE`, `PERSIST` | Refused after the journal was stored | Failed, because the rollback was refused too |
| `MEMORY`, `OFF` | Refused | Succeeded |
| `WAL` | Succeeded, but the `-wal` and `-shm` files remained | Succeeded. Once those files were tagged too, as by a scanner, it failed with `SQLITE_IOERR_SHMOPEN`. |

The `rename` failed because the refusal marked the shared file as changed and unstorable.

**Fix.** The refusal is undone for descriptors with `O_RDWR`, which SQLite uses, except for appends. It remains for appends, write-only descriptors and `truncate`. It now belongs to the descriptor, and leaves the file unchanged.

| Considered, not built | Why not |
|---|---|
| Allowing a write or truncation that changes nothing | It would admit the rollback in the first row. But the first connection in WAL mode truncates the leftover `-shm` file, which is a real change. So is the rollback after a crash. |
| Refusing the `open`, after which SQLite falls back to read-only | A read-only connection cannot roll back a journal, and `numpy.memmap` opens for writing also to read |

**Tests.** `TestTaggedObjectOnMount/rename-after-refusal` failed before. So did `/KnownIssueReadWriteDescriptorDropsTags`, which requires that a write and a truncation through `O_RDWR` are stored; only its check of the tags
is marked as expected to fail. The tester's script holds on both stores. With SQLite itself, the INSERT and a SELECT on two mounts succeed in all six modes, also with every file tagged before the SELECT.

**Cost.** A change in place through `O_RDWR` drops the tags, as it did in `64f86ac`.

**Later.** [mount-tags.md](../mount-tags.md) has what replaced this state.
