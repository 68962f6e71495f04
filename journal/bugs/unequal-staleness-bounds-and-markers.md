# Workers with unequal staleness bounds or commit markers served together

**Found by** the tester of backups and restores. In a rolling change of `--staleness-bound` from 30 s to 5 s, a HEAD showed an older size
than a listing had for 6 or 7 of 500 files. Unequal `--commit-markers` gave 233 violations of P6.

**Cause.** A worker remembers a departed holder's views for its own bound, and syncs only the markers that it recognizes. Nothing checked
that the workers agree.

**Fix.** The ring document has both settings. A joiner with others stays out and names the difference. It can only replace all members at
once, when none answers (S10). Workers of format 2 would drop the new fields when they write an epoch, so the document has format 3, and
formats 1 and 2 are replaced once none of their workers runs.

**Tests.** `TestScriptWorkerWithOtherSettingsStaysOut` and `TestScriptSettingsChangeOnlyWithAllMembers` fail under the mutations of S10.
`TestWorkerWithAnotherStoreOrSettingStaysOut` checks the refusal with real processes. The tester's script now ends with a harness failure,
because it waits for the refused worker to become ready. `TestUpgrade` ran the upgrade and the rollback with 39ab335 and with 64f86ac.

**Cost.** This upgrade, and any change of the two settings, needs a stop of all workers. So does a release that changes the default markers.
