# An append dropped metadata while the file's creator kept it open

**Found by** the tester of the mount. A logger created and synced a file, an S3 client set its metadata, and another process appended. The metadata was gone.

**Cause.** An upload read the current attributes only if the spool had been downloaded. The creator's spool had not.

**Fix.** Every change in place reads them. The review also proposed to delete `keepsAttributes`. It stays, because streaming and a killed job's overwrite use it too.

**Test.** `TestRepliesFollowTheCurrentState/append-beside-creator` failed without the fix.

**Cost.** One request to the path's owner at each later upload of a file that its creator keeps open. It was not timed.
