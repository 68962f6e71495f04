// Package simulation runs the production state machines (node.Node and writethrough.Machine), unmodified, on one
// goroutine, with a simulated store, network and clients, and a drifting clock per worker. A seed and a commit reproduce
// a run exactly. It does not run the wire encodings, the block cache, the data path or goroutines.
//
// # Seeds
//
// A seed picks 1 to 50 workers, their zones, weights and clock rates (up to 1% fast or slow), latencies, the store's page
// size, the store lease, the staleness bound, up to 80 keys, and a mix of stats, reads, listings, syncs, writes through the
// cache, direct writes and commit markers. One seed in five reads a single dataset, which keeps range sync active. In
// half of the seeds, some store reads find a write that is undone before their response arrives, and new directories are
// uploaded in two steps. Each
// seed switches most kinds of fault off and concentrates on the rest:
//
//   - Workers: crashes and power losses of one, two, a zone, many or all; restarts at the same or another address; pauses
//     between events or at a clock reading inside one; memory for only a few views.
//   - Ring: joins, drains, chains of changes, a worker that misses epochs, a deleted or restored document.
//   - Network: full, one-way and partial partitions that drop, refuse or hold messages; loss, delay and duplication.
//   - Store: outages, throttling, slowness and lost responses; writes that fail and land later; short and empty pages;
//     denied reads; steps of its wall clock. Only TestLoadWithSimultaneousFailures has a store with a request limit.
//
// Clients are never partitioned and keep their ring until a request fails, so they also reach workers that were removed.
//
// # Checks
//
//   - Promises: each reply is compared with the store's true order of versions, and timed at the worker. Of equal
//     versions, the oldest allowed explains it, but only a current one explains a strict reply, a rejected write, or an
//     absence in a first lookup or in any page of a first listing.
//   - History: the clients record their requests in the checker of `ringcache verify`, which must report nothing.
//   - Attributes, in 1 run of 4: an owner accepts no store response from before an acknowledged sync or, unless its
//     attributes are final, from before the staleness bound.
//   - Lease invariant, after every event: no worker holds its leases under an epoch below a settled one.
//   - Recovery: within config.recoveryBound of the last fault, the ring is exactly the running workers. From then on every
//     request succeeds within config.healthyRequestBound.
//   - Idle state, in 1 run of 16: an idle cluster frees every entry, watch and view, and sends only polls and heartbeats.
//   - Rare branches: a sweep fails if no seed has reached one of those in branches.go.
package simulation
