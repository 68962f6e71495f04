# Python's `get` wrote outside its destination

**Found by** the tester of the clients.

**How it showed.** With fsspec 2025.3.0, a recursive `get` of `dataset` with the key `dataset/../settings.txt` replaced the local file beside the destination.

**Cause.** `get` checked its plan only for collisions. fsspec 2026.9.0 has a check of its own, but compares paths as text: `link/../settings` passed it, and left the destination through a symbolic link.

**Fix.** Before the first download, `get` refuses a key that would add a `..` component to the destination, as the command does.

**Test.** Without the fix, `test_get_writes_nothing_outside_its_destination` failed in both cases with fsspec 2025.3.0, and in the case of the link with 2026.9.0. The tester's script holds with 2025.3.0.

**Cost.** Such a key needs a `get` of its own, with a file name as the destination.
