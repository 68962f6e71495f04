# Review of six changed tests

A model that had written none of them compared each with its earlier form. Two had become weaker, and two had lost a case.

| Test | Verdict | Change |
|---|---|---|
| `TestReadAhead/cold-files-of-several-blocks` | Weaker: one good round in 20 s was enough. With a third of the lookups omitting their first block, it passed 5 of 5 runs. | Only a round with a read of over 1 s is repeated. That defect now fails 4 of 5 runs, and the right code passed 20 of 20 beside nine busy loops on three cores. |
| `TestLowerLimitReturnsPagesToTheKernel` | The original case is intact. The bound with huge pages came from the code's own reserve, so any reserve passed, and blocks of 250,000 bytes had been dropped. | The bound is a constant, and that size is back. |
| `TestWithheldPageIsReadAtARelayOrAgainAtItsOwner` | It has more cases, but one caller and no detector. `TestHotListingPassesAnyWorkerAndThenARelay` still covered the sampling. | `TestCallersThatWaitForOnePageAreSampledAndRelayed` has 100 waiting callers. No test has the detector's own result withhold a page, since that depends on a rate. |
| `TestZoneLocalReads`, with a bound of 10 minutes | As strict, and its case of outdated copies can no longer pass by an expiry. But no metadata expires in it. | `TestZoneCopiesOutlastTheirMetadata` reads after an expiry. It fails if a zone owner fetches a cached file again. |
| `TestZoneFillFromStore`, with two workers in a zone | As strict: without the flag, 100 MB cross zones. A zone's only worker still has its slow hits hedged in another zone. | It also requires bytes from the store. |
| The store's clock in the tests of the trash | As strict. The assertions are unchanged, and the offset still applies to every response. | None |

## A joiner pulled zone copies despite `--zone-fill-from-store`

`TestZoneFillFromStore` failed 2 of about 120 runs, with two and four whole runs of blocks from other zones. For 2 s after an announcement, a joiner's miss first pulls from the block's previous owner in the ring.
It did so for zone copies too, which is the transfer that the flag excludes. In a real join, the announcements last for the whole move.

A longer lease alone hardly reproduced it, because an empty cache ends its pass before the first announcement is sent. With that pass delayed as well, 8 of 8 runs failed, and none of 8 with the fix.
Under the flag, a worker now pulls from another zone only the blocks that it owns in the ring.
