# Readers in lockstep

## Problem

A stream has 16 blocks in flight, which lie in two or three runs. So many clients that load one model use two or three workers' links, whatever the size of the ring.
The hot-block rule does not help: a client learns that a block is hot from the reply, and never reads that block again.

## Options

| Option | Result |
|---|---|
| Place single blocks, not runs | Every cold run would take eight store requests, and existing tiers would be misplaced |
| A deeper window | It takes 8 MiB of client memory for each further link |
| Mark the object at its lookup | Ranged reads by one client look the same, and would double the space of any large file |
| A random worker for each block | Every worker copies every block, so the owner still sends each N times |
| **Mark the object, and read consecutive blocks from consecutive workers** | Chosen. One lane covers 16 workers with one copy of each block. Larger zones get up to eight lanes, and each client draws one. |

A worker marks an object of at least 32 MiB once one of its blocks has had 16 whole reads in a second. Groups of under four workers do not spread.

## Measurement

32 clients read one preloaded file from 12 workers. A scratch build paced each worker's replies at 100 MB/s, so the limit is 1.2 GB/s. Three runs each:

| Build | File | GB/s |
|---|---|---|
| No spreading | 192 MiB | 0.30, 0.30, 0.30 |
| Spreading, with a mark that expires after 5 s | 192 MiB | 0.64, 0.62, 0.66 |
| Each reply renews the mark | 384 MiB | 0.81, 0.78, 0.78 |

The last row has a longer file, so it does not isolate the renewal. At first only the sixteenth reader of a block was told, which left fifteen at the owners.

What remains is the first window: the clients request it from two owners before any reply can tell them, which takes 2.7 s of the 16 at these rates. The first copies wait
behind it, time out after 1.5 s and ask the store, which served a third of the file again (128 to 152 MB). Sixteen blocks on twelve workers also load four of them twice.
Real links, and rings large enough for several lanes, were not measured.
