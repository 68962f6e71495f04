# A write destroys a file that has no ETag on versitygw

**Found by** the tester of the operator's tools, a model.

**How it showed.** versitygw keeps ETags in extended attributes. After a bucket's directory was restored by `tar` without `--xattrs`, the store served its files without an ETag. A PUT
through the cache then replaced such a file with status 200 and no copy in the trash, also with `If-None-Match: *` and under an immutable rule. Reads of the file, and
listings of its directory, got 503. With `--xattrs`, the copy was made or the write refused.

**Cause.** A write of an unknown path guesses that it is absent, and sends `If-None-Match: *` without a HEAD. versitygw accepts that condition for a file without an ETag. The
probe cannot create such a file.

The HEAD that now precedes each overwrite did not help: the script still lost three of three files, because a creation takes none.

**Fix.** The probe recognizes versitygw by its `Server` header. On that store, the store's client sends a HEAD before each PUT, copy or completion with `If-None-Match`. That HEAD
fails for a file without an ETag, so the write gets 503 and changes nothing, like a read of that file. The check is in the client and not in the write-through, so that it covers a client's
own condition, a guessed one, and a restore alike.

| Rejected | Why |
|---|---|
| A HEAD before every creation, on every store | It doubles the requests of the commonest write for one store's fault. |
| Copying such a file to the trash, and then replacing it | No condition can name a version without an ETag. |

**Cost.** One HEAD for each creation on versitygw, and one PUT, HEAD and DELETE in the probe of every store. The time was not measured.

**What remains.** A file that is put into the store's directory between that HEAD and the write, and a proxy that replaces the `Server` header. The manual requires that neither happens.

**Test.** `TestWriteKeepsFileWithoutETag`, on versitygw, which failed without the fix.
