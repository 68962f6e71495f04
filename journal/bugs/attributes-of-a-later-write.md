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

**What remains,** by reading: if all three writes are direct, and the owner's own refresh has read the second but not yet applied it,
the third's attributes can still be shown before it.
