# Python's `get` returned the files of two runs under one marker

**Found by** the tester of the clients.

**How it showed.** A pipeline republished a table directly during a recursive `get`, and another job read some of the new files. `get` succeeded, with parts of both runs and `_SUCCESS`.

**Cause.** `get` compared the listed marker with a cached stat, which can be older than the files that it had downloaded. `cp` and the command sync first.
Reading the code showed a second gap: after the comparison, `get` opened whichever version was current.

**Fix.** `get` syncs the marker, compares it, and opens exactly the listed version.

**Tests.** `test_get_compares_a_marker_with_the_store` and `test_get_downloads_the_marker_that_it_has_compared` failed without the fix. The tester's script holds.

**Cost.** One store request per marker.
