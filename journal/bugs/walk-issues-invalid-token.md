# After a tree walk, the cache rejected its own continuation token

**Found by** the tester who followed the other testers' leads.

**How it showed.** In a tree with a directory key of 1,022 bytes, a recursive listing failed with 400 after 17,830 of 20,010 keys.

**Cause.** A walk's view ends just before a directory, at a key that is 4 bytes longer than the directory's. That end becomes part of
a token, which holds keys of up to 1,024 bytes. The walk's split keys could exceed that length too.

**Fix.** The bound before such a directory omits those 4 bytes, and longer split keys are left out. The simulator now fails any LIST whose
start-after is too long.

**Test.** `TestScriptWalkOfDirectoriesWithLongestKeys` in `test/simulation`.

**Cost.** None is known.
