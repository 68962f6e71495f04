# A listing omitted a subdirectory in which a dirty range started

**Found by** the simulator, once a new random draw had changed what its seeds do. It has not been shown on real processes.

**How it showed.** A listing with a delimiter omitted the common prefix `e/`, whose files had existed for the whole run.

**Cause.** A view that has listed a common prefix drops it when any path below it is dirty, and the page then resolves it. A dirty range
that started inside the prefix and ended after it only ended the slice, at its start. The page continued there in a second view, which
had no file in the rest of the prefix. Nothing had read the first part.

**Fix.** Such a range makes the common prefix a dirty name, and the slice ends after it.

**Test.** `TestScriptDirtyRangeThatStartsInsideCommonPrefix` failed without the fix, and R12 has a mutation for it.

**Cost.** One resolution of a common prefix in such a page, which can take a LIST.
