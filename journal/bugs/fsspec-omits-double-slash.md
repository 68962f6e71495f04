# fsspec's walk omitted keys with two slashes in a row

**Found by** the tester of the open leads.

**How it showed.** `walk`, and `find`, `du`, `get` and `cp` with `maxdepth`, covered 2 of 4 files without an error.

**Cause.** `ls` took the common prefix `data//` for the directory itself.

**Fix.** `ls` lists the entries under that prefix with those of `data`. Listing it as a directory would send recursive callers into a loop, since fsspec strips trailing slashes.
`walk` is now the file system's own, because the base class would merge `data//part` with `data/part`.

**Tests.** `test_walk_includes_keys_with_two_slashes` fails on the previous release. The tester's case holds.

**Cost.** One more listing for each such prefix.
