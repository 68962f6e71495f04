# The mapper's `clear` and `pop` succeeded and deleted nothing

**Found by** the tester of the clients. The case under a local cache was known, and only documented.

**How it showed.** After one read that had missed a direct write, `clear` returned normally and all five keys remained. With a refused DELETE, `pop` returned normally and `del` raised `KeyError`.

**Cause.** fsspec's `clear` suppresses every error. Its `del` converts every error to `KeyError`, which `pop` suppresses.

**Fix.** Above this file system, both hide only absence. The class itself is patched, because `fsspec.get_mapper` does not ask the file system for its mapper.

**Tests.** `test_mapper_reports_a_failed_deletion` and `test_changes_through_a_mapper_or_an_outer_layer_are_refused` failed without the fix. The tester's script holds.
