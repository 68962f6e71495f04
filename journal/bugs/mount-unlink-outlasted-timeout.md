# The removal of an open file blocked its directory beyond the timeout

**Found by** the tester who checked the fixes of the mount's closes.

**How it showed.** With held GETs and `--timeout=2s`, `rm` of an open file took 60 s, and so did a read of another file of the directory. Release 0.2.0 did not have this bug.

**Cause.** The [download for the file's readers](mount-removal-killed-mapping-reader.md) had no timeout, and the kernel locks the directory during an unlink.

**Fix.** `--timeout` bounds the download. A timeout that each received byte restarts would keep more copies, but would let a slow download block lookups for any time.

**Test.** `TestDroppedContent/unlink-in-outage` fails without the fix. In the tester's script, both calls now take 2 s.

**Cost.** Readers of a file whose download takes longer get `ESTALE` or `SIGBUS`, as in 0.2.0. The older download for a file that is open for writing still has no such bound.
