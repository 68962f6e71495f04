# A restored `policy.json` brought back no freshness rule

**Found by** the tester of the operator's tools.

**How it showed.** After a mistaken `policy rm` and a restore of the file, its pins and quotas returned and its `--staleness 0` did not: 10 of 10 reads missed a direct write, and nothing reported it.
After a deletion of the file, the rules stayed in force, but the next file and every later backup lacked them.

**Cause.** The rules have a copy in the ring document, and the higher version wins. Only `policy set` and `rm` compared the two, and they discarded the file's rules.

**Fix.** Every write of the file, and every poll by a worker that holds its leases, compares the file with the rules that were in force before its read. A file that exists wins, by a conditional write of a higher version.
A missing one is written again from the ring, because its deletion would otherwise end strict rules. The poll logs either.

The poll alone would not do: a `pin` just after a deletion would create a file without rules, which would then win. The membership protocol is unchanged.

**Tests.** `TestPolicyFileAndRingConverge` and `TestEveryUpdateReconcilesTheDocumentWithTheRing` fail without the comparison.

**Cost.** No request while the two agree. A restore or an edit applies at the next poll, within 10 s. A file that 0.2.0 left without the rules in force now ends them, so the upgrade has a step for that.
