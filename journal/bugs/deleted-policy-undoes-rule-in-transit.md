# A deletion of `policy.json` undoes a concurrent `policy set`

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** The store delayed the ring's next epoch by 1.5 s. Meanwhile `policy.json` was deleted, and an `unpin` wrote it again. `policy set --staleness 0` succeeded, and the next
poll removed its rule. The rule stays without the deletion, and on 0.2.0.

**Cause.** `Document.reconcile` writes a deleted file with the rules of the adopted epoch, which lack the proposed one. The next poll takes that file for a restored one, which wins.

**Fix.** Once the ring has settled, the command reads the file again, and writes it if it is absent. It succeeds only if the file and the ring both have its change, and otherwise fails with `RuleReplaced`.
A file that is written after that adoption has the rule, and the command's write makes the store reject one that was prepared before it.

Applying the change again was rejected, because it could undo another command that has succeeded meanwhile. The versions cannot tell the two cases apart once a poll has raised the new file's.

**Test.** `TestDeletedPolicyUndoesNoVerifiedRule` fails if `VerifyFreshness` accepts every result. In the tester's script, the command now fails.

**Cost.** One conditional GET for each change. Of two concurrent commands that give one prefix different rules, the replaced one can now fail.
