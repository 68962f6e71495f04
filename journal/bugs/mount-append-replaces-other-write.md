# An append or an exclusive file on the mount replaced another client's write

**Found by** the testers of the mount, of the open leads and of the connectors.

| Symptom | Cause | Fix | Test in `TestWritePath` |
|---|---|---|---|
| Beside an idle descriptor with `O_TRUNC`, an append replaced another mount's (15 of 15) | Any such handle made every upload unconditional | Only unstored changes made through it do | `append-beside-overwriter` |
| After one 500, an `O_EXCL` file replaced another client's empty lock file | Equal bytes were adopted as the mount's own upload | An exclusive creation never adopts, and keeps failing with `EIO` | `equal-version` |
| An append undid a change of metadata that kept the bytes | The attributes were read once, at the first write | They are read again before each upload | `append-and-new-attributes` |

Each test failed before the fix, and the testers' scripts hold. A change of metadata between that last read and the upload
is still undone, because the store's condition compares only the ETag.

**Cost.** One more request to the cache for each upload of a change in place. After a lost response, an `O_EXCL` file
cannot be continued.
