# Python could not move on a store without a conditional DELETE, even with the flag

**Found by** the tester of the clients' fixes.

**How it showed.** `fs.mv` raised `NotImplemented` although the workers had `--allow-unconditional-writes`.

**Cause.** The move refused by itself, and no setting accepted the risk.

**Fix.** The workers decide. If they refuse the conditional DELETE of an absent key, the move tries a plain one. Without the flag that is refused too, before any copy, with a message that names the flag.

**Tests.** `TestMoveOnStoreWithoutConditionalDeleteNeedsTheFlag` failed without the fix. It replaces the assertion of a refusal under the flag. The tester's case holds.

**Cost.** With the flag, a write between the comparison and the DELETE is lost. Each call sends one more DELETE there, which leaves a delete marker in a versioned bucket.
