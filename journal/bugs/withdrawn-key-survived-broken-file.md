# A withdrawn key kept its access while the keys file was broken or missing

**Found by** a review of the manual, and shown by the tester of recorded suspicions.

**How it showed.** 15 s after each of four edits the key still wrote: a grant `""`, a commented header, its removal beside another key's misspelled field,
and a deleted file. Under the systemd unit no change applied before a restart.

**Cause.** Any error kept all previous keys, without a time limit. Four earlier fixes had each made one kind of removal valid. The unit passed a copy of the file.

**Fix.** Only a key that the present file states validly has access.

| What a broken file does | Result |
|---|---|
| The previous keys stay | The bug |
| It counts as empty | One typing error locks every client out. |
| **Each table is parsed on its own** | Chosen. The file is split at its headers only if it is not valid as a whole. |

A commented header leaves its fields in the table before it, which a plain split would revoke too. So a table that is still invalid is split again, at commented headers.
Splitting there from the start was rejected: in a valid table it would cut off a later `strict = true`. Two tables with one ID revoke both.

A new error applies after the same 10 s as an omission, since a half-written file has errors too. A missing or unreadable file counts as empty. `EMFILE`, `ENFILE` and `ENOMEM`
do not count as a reading: a worker that is short of descriptors would otherwise revoke every client. `status` names each error, but only to a key that may read everything.

The unit now reads `/etc/ringcache/keys.toml` itself. Its user is dynamic, so that takes a static group. `systemd-analyze verify` accepts the unit, which was not started.

**Tests.** `TestErrorRevokesOnlyItsOwnTable`, `TestMissingKeysFileRevokesEveryKey` and `TestSystemdUnitReadsTheOriginalKeysFile` failed without the fix.
`TestChangedKeysFileAppliesToOpenConnections` covers real processes and `status`. Two tests had asserted that a broken file keeps its keys, and now assert that only for the first 10 s
and for the other tables. The tester's script holds.

**Cost.** A deployment that removed the file after the start now loses its keys. The unit needs the group.
