# `preload` did not name all that it had left out

**Found by** the tester of the operator's tools.

**How it showed.** After a store outage, `preload --json` named 1,000 failures and stopped, so the documented retry of that list
succeeded with about 1,100 of 5,000 objects cached. One empty prefix ended the whole command, with no failure listed.

**Cause.** Both aborted the pass, and only objects were ever reported.

**Fix.** A prefix that is empty or cannot be listed is one failure, and the others are loaded. A preload that stops names all its
arguments, so that its failures resume it.

**Test.** `TestPreloadNamesEveryEntryThatItHasNotLoaded` failed without the fix.
