# `restore` to a directory wrote a key that no listing of files shows

**Found by** the tester of the clients.

**How it showed.** `client.restore(path, destination="b/recovered/")` stored the bytes under the key `recovered/`. The command stores them as `recovered/part-0`.

**Cause.** Only the command completed the name.

**Fix.** The Go client's `RestoreFromTrash` completes it, which also covers Python.

**Test.** `test_restore_to_a_directory_keeps_the_name` failed without the fix. The tester's script holds.
