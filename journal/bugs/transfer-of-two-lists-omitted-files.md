# fsspec's transfers of two lists omitted files

**Found by** a tester of the connectors, as a lead.

**How it showed.** `cp`, `get` and `put` of a list of directories to another list, with `recursive=True`, succeeded and transferred no file. With lists of unequal length they ignored the rest of the longer one.

**Cause.** fsspec's base class takes two lists for pairs of single files, ignores `recursive`, and pairs them with `zip`.

**Fix.** The call raises `IsADirectoryError` before it transfers anything if a directory has a file that is not in the list, as `mv` already did, and `ValueError` for unequal lengths.
Expanding the directories was rejected: it would copy the files that a program has filtered out of a `find`.

**Test.** The 3 cases of `test_transfer_of_two_lists_omits_nothing` failed without the fix.

**Cost.** One listing per top directory of such a call. A filtered list that has directories must be passed without `recursive`, which by fsspec's convention leaves out their contents.
