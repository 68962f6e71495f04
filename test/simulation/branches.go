package simulation

import "slices"

// protocolBranches are the arguments of CountEvent in the state machines. A test keeps the list complete.
var protocolBranches = []string{
	"call_paced", "call_relayed", "call_retransmitted", "call_started_at_relay", "common_prefix_resolved", "conflict",
	"conflict_excused", "entry_evicted", "entry_refreshed", "extent_widened", "first_listing", "home_rebuilt", "hot_listing_moved",
	"first_listing_confirmed", "first_listing_differed",
	"directory_confirmed", "listed_marker_replaced", "listed_markers_confirmed", "marker_confirmed", "marker_evicted", "markers_confirmed_ahead", "marker_synced",
	"markers_confirmed_before_listing", "miss_answered_by_holder", "miss_answered_by_replica", "miss_postponed", "page_forwarded",
	"page_hedged", "page_kept_markers", "page_read_again", "page_resolution_refused", "page_resolved",
	"range_denied", "range_dense", "range_probed", "range_read_ahead", "range_widened",
	"readers_overtaken", "registration_evicted", "registration_merged", "replica_confirmed", "replica_evicted", "replica_extended",
	"renewal_relayed", "reopening_awaited", "partition_computed", "replica_restored", "revocation_repeated", "ring_recalled", "section_read_ahead", "share_fetched", "sharer_forgotten",
	"target_departed", "unread_view_repaired", "view_evicted", "view_moved", "view_outgrown", "view_postponed", "view_refreshed",
	"view_refused", "view_reopened", "view_superseded", "view_too_dirty", "views_merged", "watch_reported",
	"immutable_file_changed", "miss_answered_by_extension", "pinned_view_opened", "pinned_view_repaired", "view_audited",
}

// observedBranches are the outcomes that the simulator counts itself.
var observedBranches = []string{
	"epoch_settled_early", "epoch_settled_by_timeout", "epoch_skipped", "liveness_probe", "ring_put_rejected", "ring_put_unknown",
	"ended: drained", "ended: drained before joining", "ended: the drain timed out", "ended: removed from the ring by another worker",
	"ended: the ring document was deleted", "ended: the ring document has another cluster id",
	"ended: the store is unreachable from this worker",
	"write_published_by_marker", "restore_published", "first_listing_checked", "later_page_checked", "strict_checked", "attributes_outlasted_record",
	"attributes_handed_over", "transient_write_undone", "rejection_checked",
	"page_at_view_server", "request_redirected", "stat_at_view_server",
	"page_hit", "mutation_rejected", "delete_skipped", "trash_copied", "trash_source_changed", "write_applied_late",
	"policy_changed", "served_beyond_default_bound", "immutable_write_refused",
	"fault_pause_within_event", "fault_one_way", "fault_loss", "fault_delay", "fault_duplication",
	"fault_store_throttling", "fault_store_lost_responses", "fault_store_outage",
}

func getRequiredBranches() []string {
	names := slices.Concat(protocolBranches, membershipBranches, observedBranches)
	for _, kind := range faultKinds {
		names = append(names, "fault_"+kind.name)
	}
	return names
}
