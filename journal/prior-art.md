# Prior art

The question before any design: does an existing cache keep both P2 (no version goes back, for any client) and P3 (a direct
write shows within 30 s)? The survey read source and documentation and ran nothing. It found none that does. Most avoid the
problem by treating data as immutable, or by requiring that every writer go through them.

## What each system does

| System | Version and freshness | Where it falls short of the promises |
|---|---|---|
| Alluxio 2.x | A central master compares fingerprints. A path's sync time is the *start* of its sync, and an invalidation during the sync survives it. One listing confirms a subtree | Never revalidates by default. A request may join a sync that began before it arrived. An evicted invalidation can be lost |
| Alluxio 3.x (DORA) | The closest in shape: paths hash onto workers, with no master. Metadata is stamped when the reply arrives | Documented for immutable data only; see below |
| AIStore | Size plus ETag or version. Revalidates never, or on every read | No setting in between. Its listing cache was removed, and the inventory that replaced it is refreshed by hand |
| gcsfuse | Generations, which are ordered, and a TTL per mount | Absence has no generation, so a late "not found" replaces a newer file. Listings and stat are separate caches |
| Mountpoint for S3 | (key, ETag), and `If-Match` on every range | Keeps P4, but mounts do not agree with each other, and every listing goes to the store |
| JuiceFS | Its own metadata database; the bucket holds numbered blocks | A direct writer is outside its model |
| S3Guard | A second copy of the metadata, in DynamoDB | Right only while every writer used it. Removed once S3 became consistent |
| AFS, NFSv4 | The server calls back whoever holds a copy | Not object caches, but the model for revocation. A missed callback is a stale read |
| Memcache at Facebook | A miss gets a lease token that a delete cancels, so a late fill is refused | Point lookups only |

DORA shows how each promise fails when the ring is only a placement hint:

- **P2.** A write invalidates the parent's listing on the file's worker, while the listing usually lives on another. The last reply
  to arrive wins, however old. A delete drops the entry before the store has deleted the object. Clients compute their own rings,
  and workers never check that they own a path.
- **P3.** The interval counts from the reply, and costs one store request per path.
- **P4.** Pages are keyed without a version and fetched without `If-Match`, so one read can join two versions.
- **P5.** On an error the client goes straight to the store with the metadata that it already has, and without a rate limit.

Its listing cache holds 100,000 entries in all, so a directory of 5 million cannot stay cached.

## What ringcache took

| Idea | From | Here |
|---|---|---|
| Date an answer by the start of its request, and let an invalidation during the request win | Alluxio 2.x, memcache leases | An entry's `confirmed_at` and `floor` |
| One listing confirms every path that it covers | Alluxio 2.x | Range sync, started by reads alone |
| The version is part of the data's key, and every fetch is conditional | Mountpoint | Blocks are immutable and need no coherence |
| Content and attributes have separate identities | Alluxio's fingerprint | Rewriting equal bytes keeps the cached blocks |
| A copy is safe only if its holder stops trusting it unaided | AFS, NFSv4 | Views expire, and workers answer only under leases |
| Recency predicts nothing in a shuffled epoch | Studies of training caches | Scan-resistant eviction |

## What it avoids

- Separate stat and listing caches. The owner of a path revokes every view of it before it shows a new version.
- Absence without a version. A listing that omits a path is an observation like any other.
- Ownership decided by clients, and metadata trusted after a restart.
- A fallback from the client to the store, which gives up coherence and the rate limit just when both matter most.
- A directory as one cache value, and a failed or partial listing recorded as complete.
- A prefetch window per reader with no limit on the sum.

The last two come from bug reports against these systems. Fifteen such reports are regression cases in `test/e2e`.

## Where speed differs

Vendors' own figures put large reads at the network's limit in Java and Go alike, about 10 GB/s a node at 100 Gb/s. Small
objects run at 10,000 to 30,000 a second a node, and a million keys take 16 s to list from AIStore's inventory and over 200 s
from S3. So the effort here goes to small requests, listings and store requests avoided.

The survey found no primary source for a production distribution of object sizes or a Zipf exponent. The benchmark's ranges
(half under 10 KB, 90% under 1 MB) follow a summary of Uber's report on Presto.
