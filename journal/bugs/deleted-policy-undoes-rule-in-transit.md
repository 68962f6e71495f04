# A deletion of `policy.json` undoes a concurrent `policy set`

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** The store delayed the ring's next epoch by 1.5 s. Meanwhile `policy.json` was deleted, and an `unpin` wrote it again. `policy set --staleness 0` succeeded, and the next
poll removed its rule. The rule stays without the deletion, and on 0.2.0.

**Cause.** `Document.reconcile` writes a deleted file with the rules of the adopted epoch, which lack the proposed one. The next poll takes that file for a restored one, which wins.

**State.** Open. Test: `TestKnownIssueDeletedPolicyUndoesRuleInTransit`.
