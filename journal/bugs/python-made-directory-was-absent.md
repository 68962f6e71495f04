# Lightning failed at its start, because `isdir` was false after `makedirs`

**Found by** the tester who ran users' jobs.

**How it showed.** `Trainer.fit` with `CSVLogger("ringcache://...")` raised "Missing folder". Lightning exempts only s3fs, gcsfs and adlfs from that check.

**Cause.** `mkdir` and `makedirs` succeeded and did nothing.

**Fix.** The process remembers a directory that it has made, and `info`, `isdir`, `exists` and `ls` report it. It forgets the directory when it removes it or stores a file under it. From then on the store
answers, so the record stays small and does not outlive another client's deletion of those files.

**Rejected.** Storing a directory marker would show it to every client. But `fsspec.open`, `put` and the mapper make the parent of each file that they write, so every write would cost another request and
leave a marker, also in a transaction that is rolled back.

**Tests.** `test_new_directory_exists_in_its_process` and `test_directory_that_has_had_a_file_follows_the_store` failed without the fix. The tester's script holds, and Lightning 2.6.6 runs `Trainer.fit` with that logger.
Two tests of fsspec's own suite expect a directory to be absent after `mkdir` on such a store. They now run without that call.

**Cost.** After `mkdir(d)`, `cp(file, d)` writes into the directory, as on a local disk. It used to write the object `d`.
