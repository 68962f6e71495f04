# The test of a tree walk sometimes counts 21 HEADs for 20 directories

**Found by** a developer, in 2 of 60 runs beside busy loops.

**Cause.** The test was wrong. `find` looks each name up several times, and the test expected the first HEAD to answer them all. But the walk's misses make range sync open a view of the top-level prefix
in the background. That view's round revokes the owners' entries (R4), and if it falls between two lookups of a name, the second can take another HEAD.
A log of the store's requests showed it in 2 of 40 walks: both times the same name had two HEADs, with a LIST of the top-level prefix between them.

**A wrong guess:** a hedged HEAD. The workers counted none in those walks.

**Fix.** `TestRequestsOfTreeWalk` replaces `TestWritePath/*/tree-walk`, with the same walk and limit, and a limit on LISTs too. It runs under a rule of 29 s, whose misses open no view.
With that rule, each of 150 walks took exactly 20 HEADs and 40 LISTs of the directories, and none had a LIST of an ancestor after its first directory.

**The independent check** confirmed the cause: with the default rule, 1 of 16 walks had 21 HEADs, and none of 16 with the short rule. But the replacement was not as strict, because no walk ran under the default rule.
So each mount now walks under both. The default rule allows one more HEAD for each of the three or four directories above the names, which can have a view.
