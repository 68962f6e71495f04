# A HEAD showed a later write, and the path then went back

**Found by** the tester of the core.

**How it showed.** Within a second a key got the bytes X, Y and X again, each with its own metadata. A HEAD that the store had delayed
showed the third write, and every later GET the second: 15 of 15 keys.

**Cause.** The request for a version's attributes compared only the fingerprint with the one that it had looked up. The owner had
moved to the second write meanwhile, and the store had returned to the first fingerprint. A block's fetch had the same gap.

**Fix.** Attributes that are not final and did not come with the lookup are shown only if the owner still has that version
afterwards. Otherwise the read restarts. A hit uses only attributes that had arrived before it.

**Tests.** `TestAttributesAreNotShownForAVersionThatTheOwnerHasLeft` and `TestHitIgnoresAttributesThatFollowItsLookup` failed without the fix.
In the tester's case, 0 of 5 keys now go back.

**Cost.** One more lookup at the owner, which takes a HEAD if the path was synced meanwhile.

## The version in between could still follow

**Found by** the fixer of the data path, by reading. If all three writes are direct, a refresh or a new view can have read the second and not yet
applied it. The owner then still has the first fingerprint, shows the third write's attributes, and the second follows.

**Fix.** Rule R17. Before the check of the version, the owner sets the path's floor at itself and at the holders of its views, so an older response
with another version conflicts and is not cached. A hit uses attributes only after that, which also covers those of a renewal in the background.
A miss whose response a replica confirms, and which therefore has no round, sets the floors too.

**Rejected.** A full round needs no new message, but the first S3 read of each new file would make it dirty in its view, and 65 of them have the page listed again.

**Tests.** `TestScriptNoVersionReplacesTheAttributesOfALaterWrite` reports a violation of P2 without either floor, as two mutations show.
`TestAttributesAreNotShownBeforeOlderResponsesAreExcluded` covers the data path. The case was never reproduced with real processes.

**Cost.** One call to each holder when attributes are first shown beside a view, for a file under about 35 s old or a multipart file whose attributes
are not final. If that holder has just failed, the read waits for its removal. A renewal with equal attributes takes no call.
