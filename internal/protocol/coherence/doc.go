// Package coherence decides which version of a path a worker may serve. It is a state machine without I/O.
//
// A path has one source that can be served: its owner's entry, or a view, which is the result of listing a range. A miss
// and a LIST become the source by one procedure: register, read the store, revoke every other source, serve. Two that do
// so at the same time, with the same version, can both become sources.
// A sync omits the read. Owners keep replicas of a view's entries, so a stat takes one round trip.
//
// A directory's home records its sharers and its views. A view's extent is its range without the contents of its listed
// common prefixes. The names that it may serve are clean, and the rest of its range is dirty. A watch is a sharer's
// record of a view, and its partition is the view's paths that it owns. A watermark is the time at which a worker last
// revoked a name.
//
// # Roles
//
// An Engine has one value of each of these types. Each owns its fields and the files with its prefix, and calls only
// the methods of the others. All share the environment: the settings, the network and the epochs.
//
//   - owner: entries, flights, syncs of one path, and the conditions on attributes.
//   - sharer: registrations, watches, and replicas of this worker's partition of each view.
//   - viewServer (server_*.go): views, their refreshes, and the recalls of their replicas.
//   - renewalRelay (relay.go): the bulletins with which view servers renew replicas in a large ring.
//   - home: the sharers and views of directories, and the confirmed versions of their commit markers.
//   - pageReader (page*.go): listings.
//   - roundRunner (round*.go): rounds, prefix syncs and watermarks.
//   - memoryManager: the division of the memory limit.
//   - recoveryDriver: carries out the plans of package recovery after a ring change.
//
// # Safety rules
//
// The code cites each rule where it checks it. Every other decision is policy, and is in package policy or recovery, or has its values there.
//
//   - R1 Serve. Answer clients, finish rounds and replicate only under the membership leases, and serve a cached version
//     only within the staleness of its store request's start (R19). Entries, replicas and operations on one path need
//     uninterrupted ownership since a settled epoch.
//   - R2 Register. Before a store read or a sync starts, its worker shares its directory and every ancestor. The home's
//     reply lists the directory's views, which become watches. A registration outlives all that needs it.
//   - R3 Publish. Before its first LIST, a view is published at its home, which returns the sharers. A prefix sync asks
//     for the sharers too.
//   - R4 Round. After the response, or when a sync starts, revoke the extent at this worker, at the servers of
//     overlapping watches, at those sharers and at the view's revokers. Then acknowledge the sync, or give the response
//     to the requests that arrived before it started. Cache it, except for conflicts, including local ones so far. A
//     delete or an explicit sync also revokes the listed common prefixes above it.
//   - R5 Revoke. In one step, in any epoch and without leases, a target reports its watermarks, sets the watermark to
//     now, drops the names from its entries, replicas and views, and records the sender as their revoker. It replies once
//     its recalls of the names are acknowledged. A watermark that can be later than the store request's start is a
//     conflict. The watermark of a store response at its own worker conflicts only where the two responses differ. A
//     round's watermarks at other workers are ignored if its own worker has replied since that round started.
//   - R6 Refresh. A view runs one LIST or round at a time, and closes if it abandons a round. A later LIST sets the view
//     server's watermark, and renews the unchanged clean names at once. Other names take a round whose targets are the
//     view server and the revokers. A revoker stays recorded until such a round, even for a clean name, of which it can
//     be a second source. An extent never changes.
//   - R7 Replicate. A sharer may fetch the clean paths that it owns. It rejects those that were revoked or recalled after
//     it sent the fetch. The view server records every recipient. It omits the paths of the sharer's replica whose
//     ownership no member has interrupted, and the sharer removes the others.
//   - R8 Recall. When a replicated path changes or becomes dirty, the view server recalls it. Each reply to a fetch
//     renews the replica, and carries the unacknowledged recalls, which are applied first. A bulletin also renews the
//     replicas of every owner that had no unacknowledged recall at its creation. Each relay adds to its age, under its leases.
//   - R9 Departure. A worker has departed once an epoch without it is settled, and only then does a round stop waiting
//     for it. It conflicts on everything unless the store request started later, and the sender recalls the names in its
//     place. It need not if the first round of a view has revoked them, and that view was published after the departure
//     in a directory that every recipient shared. The departed worker's views stay published and watched for another
//     staleness.
//   - R10 Rebuild. A home needs the leases and ownership, and answers only members. Before it answers for directories
//     that it has gained, it collects every member's registrations and views, and their watches of departed view servers.
//   - R11 Forget. Entries and replicas may be evicted at any time, and watermarks merged upward, though not into that of
//     a store request which started before them. A view is withdrawn only after its replicas are recalled, and its server
//     remains a target of the store requests that started before. A watch or a watermark may have a view's whole range
//     for its extent, and a home may record a worker as a sharer of all its directories.
//   - R12 Page. A page covers a range without gaps, and reads each name during the request: from a view where it is
//     clean, or else from its owner.
//   - R13 First lookup. A client is told from the cache that a path is absent only if one was told so within two
//     stalenesses. A directory's first listing asks the store unless a view has all of it, with only old files. A
//     worker's internal listing does not count as one. A cached page may answer it if a LIST that started during the
//     request has returned exactly that page, as all of the directory. A page is repeated only with the same delimiter,
//     only as far as the store has listed it, and only to the end of a view of its own listing. Its other slices are read
//     like those of a later page. So is a page with a start-after, which is how ListObjects (version 1) continues. A later
//     page asks the store like the first, unless its view is that of a client's listing of the directory. An internal
//     listing's page is repeated only by another internal listing, and its first page only if it has a delimiter.
//   - R14 Commit marker. Whatever its age, a marker's version is dirty in every view, and no owner or page serves it,
//     until the home of the marker's directory has confirmed it. For a version that it has not, the home syncs the
//     directory, and records it once no further write can get that fingerprint. While it has the record, it shares the
//     directory that contains the marker, and reports the record to each view's round. Another version or an absence,
//     from an owner or a view, clears the record before it is served. So do a sync of the marker, which also syncs the
//     directory, and the loss of the directory. A page is read again if it has a new marker, unless that came with its
//     first slice from one store page or was clean there. The last pass keeps the markers of the one before, and ends
//     where that did. The sync after a read of a marker revokes only its path, reports an absence, and then looks it up.
//   - R15 Attributes. An owner serves a response's attributes within its staleness, while the path's entry or replica has
//     existed since its request. If the path cannot return to that fingerprint, it also may while it has owned the path
//     and shared the directory, and has received no sync there.
//   - R16 Final attributes. They have no staleness, so a client's prefix sync is also announced to every member of a
//     settled epoch, under its leases. An owner serves them only if their request started after the last announcement for
//     the path, after its own first settled epoch, and after the departure of every member that can have owned the path.
//   - R25 Handover. An owner may take final attributes from a worker for which R16 holds, as if it had requested them when it
//     asked. Both were members of that worker's last epoch, and have the same rules. In it no third member ranks above that
//     worker, and in the later ones, none of which the owner has skipped, none ranks above the owner. The owner has logged no
//     announcement for the path and has run no sync of it, other than before it adopted a removal of that worker which gave it
//     the path. An announcement is repeated until it ends in the epoch in which it started.
//   - R17 Recurrence. A store can return to a fingerprint or to an absence, so a response that equals the source can be that
//     of a later write. Before an owner serves a response without a round, or first serves its attributes, it sets the path's
//     watermark here and at the servers of its watches, and then finds that version in the source. Each source of a page that
//     is compared with a LIST (R13) does the same. Only attributes need no watermark, if they are those of a single-part
//     version that is older than every source.
//   - R18 Strict. Only store requests that start after a strict lookup or page has arrived answer it. Their responses
//     follow R2 to R5 and R14 like any other, so a strict answer binds later requests too.
//     A response that a replica confirms, storage class included, needs only the watermarks of R17.
//   - R24 Restore. A replica that is revoked or recalled may be kept, and is never served. A fetch may offer its digest, and
//     restores it only if the view has exactly its entries for the paths that it has. It is then part of that reply (R7),
//     and has existed only since then (R15).
//   - R20 Detour. Any worker may answer a request that is not strict from its own views, under R1 and at once: a page
//     without dirty names, which is a first listing unless that worker has a record of it, and the lookup of a clean,
//     present path that is no commit marker. An absence and attributes come only from the owner. A redirect names the
//     server of a watch, and is only a hint.
//   - R19 Lifetime. Whoever serves a version checks the age of its source against the path's rule in its own epoch. A short
//     rule replaces the staleness everywhere, and in a slice unless it is wholly below a listed common prefix. A long rule extends
//     only a client's lookup of an existing path that is no commit marker. An extended source is revoked like any other, and
//     an extended entry keeps its registration. R15 and R17 use the path's lifetime.
//   - R21 Extension. A renewal extends a replica by at most the default staleness, so R9 and R11 keep their times. A view
//     that closes recalls its replicas unless every extension has ended.
//   - R22 Change. A rule extends no source whose store request started before this worker adopted the path's latest change of
//     rule, or skipped an epoch with any change. A change ends the extensions of the replicas there, and an owner accepts an
//     extension only from a view server with its own version of the rules.
//   - R23 Immutable. A write under an immutable rule can only create its path, unless that is a commit marker. No other rule
//     relies on that promise. Package writethrough checks this one.
//
// Two operations that overlap always contact a common worker: the owner, or else the home orders the publication of one
// against the registration of the other. There the later revocation either removes the earlier result or finds its watermark.
//
// # Concurrency
//
// Each call of a method or a callback is one event, and events do not overlap. Between events, TryLookup, TryList, LookUpInViews,
// Peek, CanServeResponse, CanServeFinalAttributes and Prefetch may run concurrently with each other.
package coherence
