# Standard names, mixed conditions and dead code

The design review of e32fee3 listed everyday words that stood for technical terms, and conditions that mix `&&` and `||`
without parentheses. The authors of this release's changes renamed their own packages. This pass took what was left, mostly
in tests and tools, while seven others were editing.

## Counts

Words in Go files that contain the text, in any case, with comments and tests:

| Text | e32fee3 | Before this pass | After | What stays |
|---|---|---|---|---|
| `shown` | 686 | 175 | 6 | Two of the benchmark's figures, and "has shown" for evidence |
| `holder` | 743 | 400 | 105 | The holder of a lease, lock, hold or descriptor, which is the standard term; one event label |
| `demand` | 414 | 288 | 35 | Request load ("in demand"), the benchmark's JSON field and a peer method's name |
| `emptying` | 39 | 29 | 0 | |
| Mixed conditions | 233 | 46 | 0 | |

A mixed condition is a chain of `||` with an `&&` operand that has no parentheses. The review's 182 excluded tests; by this
count e32fee3 has 174 outside tests. `TestNoConditionDependsOnOperatorPrecedence` keeps the count at zero, and failed on the
last two before they were changed. Ruff's RUF021 does the same for Python, which had none.

`lane`, `gate`, `ticket`, `heat` and `tenure` were already gone, and `donor` was left in one comment.

| Was | Is |
|---|---|
| `scheduler.Demand`, `SetDemand` | `Priority`, `SetPriority` |
| `meter.Demand`, `DemandRecorder` | `PageSample`, `PageSampler` |
| `shown`, `checkShown` | `served`, `checkServed`; a request "returns" a version |
| `holder` | `viewServer`, `blockOwner`, `openingProcess`, `leaseHolder`, `idOwner` |
| `floor` of revocations, `share` of a view | `watermark`, `partition` |
| `origin` | `startedAt`, `initialTime`, `base_offset` |
| `answerHello`, `noteOutdated` | `handleHello`, `recordOutdated` |

Names outside the source are unchanged: the events `share_fetched` and `miss_answered_by_holder`, the peer methods `floor`
and `demand`, the benchmark's floor and JSON, and `origin` in stored pins. Older journal files have the earlier test names.

## Method

A script on `go/types` renamed about 720 identifiers, by declaring file and name. It skipped an object if the new name was
already in scope at any use, or if another checkout held a file that used it. The scope check mattered once: `nodehost` has a
type `priority`, so its parameters are `requestPriority`.

Comments and messages took patterns for each directory, and the changed lines were read. One pattern for the whole tree would
have been wrong: "shows" means "serves" in the oracle, "proves" in membership and "displays" for `/proc`. Even so, "every
listed partition from every owner of a share" came out with two meanings of "partition", and needed rewriting.

The mixed conditions got parentheses from a `go/ast` script, not names. That cannot change the grouping or the order of
evaluation, which matters in fault tests.

No mutation's text had a renamed word. Two of S2 no longer applied after a change to `computeLeaseExpiry`, and were ported.
Both are caught, and so is an evenly spaced sample of 16 others. The remaining ones were only checked to apply.

## Dead and duplicated code

`deadcode -test` with all build tags found only the client's examples. It keeps every exported method of a type that reaches
an interface or reflection, so a `go/types` search for declarations without a use followed. That found
`hashtable.Table.CountBytes` and the emulator client's `ListDatasets`, which are deleted. Its other finds implement
libraries' interfaces, or are fields of map keys and encoded structs.

`duplicates --change` reported 57 pairs, nearly all import blocks, struct declarations or test cases of the same shape. One
was the same logic, in two tests of the lock probe, and is merged.

No client package imports the worker; two tests import `worker/storeprobe`. Outside the journal, no file has a design's row
number or a machine's path, and only the pages of figures name a commit.

## The paths of `trash ls` and `trash purge`

Both took a plain prefix, so `trash purge s3://b/users/42` also erased the copies under `users/420/`. A sentence in the manual
is no fix for an irreversible loss. Now a path selects that key and the directory of that name. The rule is in the worker
(`TrashPageRequest.Selects`), so it covers every client and the unfinished copies that a purge aborts.

`rm -r` takes only the directory. The trash includes the key as well, because it has no `-r`, and one object's copies must be
selectable. `TestPathWithoutSlashSelectsItsKeyAndDirectory` failed before the change.
