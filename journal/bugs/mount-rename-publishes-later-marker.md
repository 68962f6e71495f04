# A directory rename on the mount published the marker of a run that it had not listed

**Found by** the developer of the clients, who read the code after [the same bug in tree copies](marker-of-an-unlisted-run.md). If a pipeline
republished a directory during its rename, the destination got the new `_SUCCESS` without the new files.

**Cause.** The rename copied the current version of each listed key.

**Fix** (`internal/cli/fuse/rename.go`). It passes the listed versions of the commit markers to the mover, and fails with `EBUSY` for another one.
A marker that the rename itself stores, because it is open for writing on this mount, is exempt.

**Tests.** `TestNamespace/marker-rewritten` failed before the fix. `open-marker` guards the exemption.

**Cost.** Such a rename leaves its copies in the destination, without the marker. The source is whole.

**A marker on a later page.** The tester of the connectors then showed that a run which is published between two pages of the listing got its marker moved without its file.
The rename now lists a directory with markers until two listings have the same ones, and fails with `EBUSY` after three. That costs a second prefix sync and listing.
`TestNamespace/marker-on-later-page` failed without it, and the tester's script holds.

A rewrite with equal bytes was [fixed with that of tree copies](marker-of-an-unlisted-run.md#a-rewrite-with-equal-bytes).
