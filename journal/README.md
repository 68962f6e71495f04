# Journal

One file for each design decision, with the problem, the options, the numbers and the wrong guesses. An entry describes the code
of its time, and its package paths can be outdated. [docs/](../docs) describes the present. [bugs/](bugs/README.md) has one file for each bug.

| Area | Entries | Superseded |
|---|---|---|
| Coherence | [coherence](coherence.md), [coherence-review](coherence-review.md), [overlapping-listings](overlapping-listings.md), [publication-order](publication-order.md), [provisional-attributes](provisional-attributes.md), [prior-art](prior-art.md), [engine-roles](engine-roles.md), [strict-reads](strict-reads.md), [marker-confirmation](marker-confirmation.md), [freshness-rules](freshness-rules.md), [unchanged-pages](unchanged-pages.md), [relayed-renewals](relayed-renewals.md), [routing-around-owners](routing-around-owners.md), [attribute-handover](attribute-handover.md), [attributes-of-new-files](attributes-of-new-files.md), [peer-reports](peer-reports.md) | [protocol-options](protocol-options.md), [entry-table](entry-table.md), [standby-copies](standby-copies.md), [ring-size](ring-size.md) |
| Range sync and listings | [cost-rule](cost-rule.md), [latency-bound-demand](latency-bound-demand.md), [parallel-listing](parallel-listing.md), [listing-throughput](listing-throughput.md), [cold-start](cold-start.md), [cold-start-priorities](cold-start-priorities.md), [compared-first-listings](compared-first-listings.md), [view-size](view-size.md), [level-refreshes](level-refreshes.md), [slow-view-servers](slow-view-servers.md), [overloaded-view-servers](overloaded-view-servers.md), [saturated-owners](saturated-owners.md) | [range-sync](range-sync.md), [access-patterns](access-patterns.md), [stampede-lists](stampede-lists.md) |
| Membership | [witness-leases](witness-leases.md), [membership](membership.md), [routing](routing.md), [ring-changes-at-peak](ring-changes-at-peak.md), [cluster-identity](cluster-identity.md), [epoch-proof](epoch-proof.md), [simultaneous-starts](simultaneous-starts.md), [cheap-ring-changes](cheap-ring-changes.md), [outage-lease](outage-lease.md), [slow-departures](slow-departures.md) | [takeover](takeover.md), [simultaneous-failures](simultaneous-failures.md), [rolling-restarts](rolling-restarts.md) |
| Writes | [write-through](write-through.md), [abandoned-writes](abandoned-writes.md), [outdated-reads](outdated-reads.md), [caching-written-bytes](caching-written-bytes.md), [faster-direct-writer](faster-direct-writer.md), [overwrite-latency](overwrite-latency.md) | |
| Data safety | [data-safety-outcomes](data-safety-outcomes.md), [trash](trash.md), [delete-guard](delete-guard.md), [move-races](move-races.md), [log-deletion-order](log-deletion-order.md), [assumptions](assumptions.md) | |
| Blocks | [eviction-policy](eviction-policy.md), [large-reads](large-reads.md), [block-moves](block-moves.md), [hot-paths](hot-paths.md), [pins-in-the-store](pins-in-the-store.md), [read-ahead](read-ahead.md), [column-reads](column-reads.md), [zone-local-blocks](zone-local-blocks.md), [readers-in-lockstep](readers-in-lockstep.md), [disk-tier-direct-io](disk-tier-direct-io.md), [disk-tier-disks-and-erasure](disk-tier-disks-and-erasure.md), [huge-page-arena](huge-page-arena.md), [write-behind](write-behind.md), [query-streams](query-streams.md), [tls-model-load](tls-model-load.md) | |
| The store | [store-scheduler](store-scheduler.md), [listing-pacing](listing-pacing.md), [refresh-waves](refresh-waves.md), [store-rate-limiter](store-rate-limiter.md), [store-client](store-client.md), [other-stores](other-stores.md), [request-meaning](request-meaning.md), [object-properties](object-properties.md), [checksums](checksums.md), [store-rejections](store-rejections.md), [hanging-store](hanging-store.md), [shared-store-connections](shared-store-connections.md) | |
| Servers | [hit-path](hit-path.md), [hits-during-installs](hits-during-installs.md), [native-transport](native-transport.md), [http-server](http-server.md), [overload](overload.md), [admission](admission.md), [typed-requests](typed-requests.md), [cost-of-an-operation](cost-of-an-operation.md), [admission-by-queueing](admission-by-queueing.md), [keys-reload](keys-reload.md), [one-poller](one-poller.md), [slowest-requests](slowest-requests.md), [s3-read-options](s3-read-options.md), [tls-on-the-poller](tls-on-the-poller.md), [idle-connections](idle-connections.md) | |
| Clients | [python-client](python-client.md), [mount](mount.md), [mount-write-path](mount-write-path.md), [command-line-and-gateway](command-line-and-gateway.md), [python-writes](python-writes.md), [sidecar-protocol](sidecar-protocol.md), [writer-commit](writer-commit.md), [mount-close](mount-close.md), [mount-write-back](mount-write-back.md), [mount-locks](mount-locks.md), [mount-lookups](mount-lookups.md), [mount-tags](mount-tags.md), [mount-reads](mount-reads.md), [mount-streaming](mount-streaming.md), [one-copy-per-host](one-copy-per-host.md), [resuming-after-a-takeover](resuming-after-a-takeover.md), [python-small-requests](python-small-requests.md), [mount-tree-walks](mount-tree-walks.md) | |
| Shared clusters | [usage](usage.md), [quotas-and-reserves](quotas-and-reserves.md), [web-identity](web-identity.md), [csi](csi.md) | |
| Tools | [benchmark](benchmark.md), [store-floor](store-floor.md), [emulator](emulator.md), [sharded-emulator](sharded-emulator.md), [training-benchmark](training-benchmark.md), [real-jobs-check](real-jobs-check.md), [fault-timeline](fault-timeline.md) | |
| Checks | [simulator](simulator.md), [history-checker](history-checker.md), [promise-tests](promise-tests.md), [promise-audit](promise-audit.md), [final-audit](final-audit.md), [coherence-audit](coherence-audit.md), [design-review](design-review.md), [documentation-review](documentation-review.md), [test-time](test-time.md), [standard-names](standard-names.md), [newcomer-trial](newcomer-trial.md), [manual-review](manual-review.md) | |
| Measurements | [baseline](baseline.md), [whole-target](whole-target.md), [single-machine-runs](single-machine-runs.md), [where-the-time-goes](where-the-time-goes.md), [cost-of-data-safety](cost-of-data-safety.md), [many-machines](many-machines.md), [final-figures](final-figures.md), [cost-of-the-bug-fixes](cost-of-the-bug-fixes.md), [full-size-after-recovery-changes](full-size-after-recovery-changes.md), [cold-start-of-300](cold-start-of-300.md), [clients-at-full-size](clients-at-full-size.md) | [performance-e32fee3](performance-e32fee3.md), [performance-39ab335](performance-39ab335.md), [scaling-39ab335](scaling-39ab335.md), [final-measurements](final-measurements.md), [final-fault-runs](final-fault-runs.md), [full-size-scenarios](full-size-scenarios.md), [scale](scale.md) |
| Releases | [changes-up-to-0.1.0](changes-up-to-0.1.0.md) | |
