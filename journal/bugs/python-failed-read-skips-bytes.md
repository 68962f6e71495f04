# A failed read in Python consumed bytes, and a fork could hang on a reader

**Found by** the tester of the clients.

**How it showed.** After a failed `read(1000)`, the retry and all later records were shifted. A child that was forked while a thread read a file blocked on it forever.

**Cause.** `FileReader` was an `io.BufferedReader`, which drops what it has copied when the raw read raises, and whose lock a fork cannot reset.

**Fix.** `FileReader` owns its position. Each call takes the buffer and returns it only after a success, so a failure or a fork leaves none, and the next call makes a new one.
Text and decompressing wrappers drop bytes themselves, so under them a failure lasts until a `seek`.

**Tests.** `test_failed_read_consumes_nothing`, `test_text_read_does_not_continue_after_a_failure` and `test_fork_uses_a_reader_that_a_thread_is_reading` fail on the previous release. The tester's cases hold.

**Cost.** About 1 µs per call: a million reads of 100 bytes took 0.75 to 1.06 s instead of 0.19 to 0.23 s. Reads of 1 MiB took 0.06 to 0.08 s for 100 MB, before and after.

**A second fix.** `fsspec.open` adds its decompressor without telling the file system, which at first recognized it only by the file's extension. With another name, a repeated read
skipped bytes. It first looked for `OpenFile.__enter__` among its callers, and now [wraps fsspec's codecs](python-compressed-file-not-stored.md). That case of
`test_decompressing_read_does_not_skip_bytes_after_a_failure` failed without it. Rejected: recognizing magic numbers, which would also refuse the retries of a program that only copies such a file.
A decompressor that the program adds itself calls `read` as any program does, and behaves as on a local file.
