# A directory under `--staleness 0` was missing from its parent's listing

**Found by** the tester of the leads.

**How it showed.** `q/live/` had the rule and no file. After a direct write of `q/live/a`, the listing of `q/` lacked `q/live/` for up to 30 s, although the rule says "at once".

**Cause.** R19 exempted every rule that is wholly below a common prefix, and the oracle had the same exemption.

**Fix.** Such a rule applies to a slice that lacks the common prefix. One that has it is right whatever is written there. The oracle's exemption is deleted.

**Option that was rejected, by reasoning.** Without any exemption, one strict directory would cost a LIST for each listing of each ancestor, and a mount's lookups list those.
So a directory that was emptied directly can still be listed until the staleness bound, like any other.

**Test.** `TestScriptShortRuleAddsItsDirectoryToItsAncestors`, and a mutation. The tester's script holds.

**Cost.** Counted from the code: while a short rule's directory is empty, an ancestor's page that lacks the way to it is listed as often as the rule says.
