# Lightning failed at its start, because `isdir` was false after `makedirs`

**Found by** the tester who ran users' jobs.

**How it showed.** `Trainer.fit` with `CSVLogger("ringcache://...")` raised "Missing folder". Lightning exempts only s3fs, gcsfs and adlfs from that check.

**Cause.** `mkdir` and `makedirs` succeeded and did nothing.

**Fix.** `makedirs` adds the file system to that exemption, the function `_is_object_storage`, if the program has imported Lightning.

**Failed attempt.** The process remembered each directory that it had made, until it stored a file there. That [outlived failed writes](python-unstored-directory-persists.md), and a repeated `put` nested its tree.
It also departed from two tests of fsspec's suite, which were weakened for it instead of being taken as a warning.

**Rejected.** Storing a directory marker would show it to every client. But `fsspec.open`, `put` and the mapper make the parent of each file that they write, so every write would cost another request and
leave a marker, also in a transaction that is rolled back.

**Tests.** `test_lightning_takes_the_file_system_for_an_object_store` uses a stand-in for Lightning's module. The fix follows the source of that module. Lightning itself has not been run with it.

**Cost.** It depends on a private name of Lightning. If that changes, the error returns. Any other program that requires `isdir` after `makedirs` fails, as it does with s3fs.
