# The mount forgot a failed write, and a failed close

**Found by** the tester of the mount.

| Symptom | Cause | Fix | Test in `TestWritePath` |
|---|---|---|---|
| The first write failed while the file was downloaded, and later ones were stored without it | That failure was not recorded | It fails the file like any other failed write | `failed-download` |
| After a failed close, the close of another open succeeded and dropped the changes | The need to retry belonged to the handle | It belongs to the file | `retry-by-another-open` |

Both tests failed before the fix, and both scripts hold.

**Cost.** After a failed download, the file's writers must close and reopen it.
