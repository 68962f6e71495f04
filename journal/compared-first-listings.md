# First listings that take nothing from a replicated view

## Problem

With 300 workers and 950,000 operations/s, the peers sent 78,000 recalls, 42,000 revocations and 80,000 polls a second, beside about 60 first listings and 500 writes.
A first listing of a directory with a young or dirty file must ask the store (R13). It opened a view, which took the directory from the table's view. Every worker has a replica of that,
so each got a recall, and fetched the range again after the table's next refresh. The ring's first listings grow with the ring, so this cost per worker did too.

## Options

| Option | Verdict |
|---|---|
| Recall only at the owners of the listed names | Unsafe: the other replicas also prove absences. |
| The revocation carries the response, and the view keeps its equal names | Not built. It changes R5, and two sources would share a range. |
| Batch the recalls through the relays | Not built. Every worker still handles every listing, and each round waits for the batch. |
| **Send a LIST without a view, read the page from the cache, and compare** | Chosen |

The answer is an ordinary cached page, so no rule about sources changes. It is also equal to a store response that started during the request, which is all that R13 needs.
If the two differ, the listing opens a view as before.

- **The price is a second LIST, and its latency,** for a first listing that finds an unknown direct write. So the comparison is used only if the view has 16 or more replicas, and
  has between one entry and one page in the directory. A directory that it has never seen would always differ.
- A dirty name costs a lookup at its owner, which can be a HEAD.
- One request per page compares at a time. The others open a view, so a stampede still shares its LISTs.

## Measurements

Peer messages in the simulator, for a first and a second listing of a directory with one written file. The later fetches of the old design are not included.

| Workers | Before | After |
|---|---|---|
| 17 | 38 | 14 |
| 72 | 158 | 14 |
| 300 | 614 | 14 |

On 48 real workers, recalls per worker and second were 19, 20 and 29 before. They were 5 and 7 in two runs that had stopped fetching partitions, and 15 to 18 in four that had not.
The change has not run on 300 real workers, where 60 listings explain only about half of the recalls.

In 2,000 random seeds, 241 comparisons were equal and 144 were not. A script catches the mutation that skips the comparison.
